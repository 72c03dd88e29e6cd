# Bug 390: a refused `create` makes a copy without data pass for current

- **Found by:** an independent tester (a model).
- **How it showed:** A stopped copy of `examples/replicated-volume` lost its data file. `create` on its directory exited with 1, but the copy then started, returned zeros, and overwrote the intact copy.
- **Cause:** `create` wrote the trailer, `data.size` and `data.identity` before `Initialize` refused the existing generation.
- **Fix:** It checks for a generation first, under the directory's lock.
- **Other paths (by reading):**
  - `create` stores the generation last, so a kill leaves a copy without one. So does the resynchronization of an empty copy; any other keeps its old generation until the data is equal.
  - `serve` and `promote` check a copy with a generation before any `setSize`, and `set-size` never restores a trailer. A refused start can create an empty `data`, which is refused too, or store a deleted `data.identity`, which only admits fewer files.
  - `promote` must store its generation before it publishes it (G1), and cannot know the outcome of an interrupted publication. It may then have taken effect, as the operator requested. The guide says so.
- **Test:** `TestRefusedCommandDoesNotValidateLostDataFile` (processes).
- **Cost:** None (reasoned).
