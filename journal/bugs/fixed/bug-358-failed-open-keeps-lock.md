# Bug 358: a failed `replica.Open` left its directory locked for a moment

- **Found by:** an independent tester (a model).
- **How it showed:** In a program that starts child processes, a third of the calls after a failed `Open` reported that the directory was in use.
- **Cause:** The fix of [bug 263](bug-263-lock-outlives-close.md) missed the error path of `Open`.
- **Fix:** That path unlocks explicitly too. So do the error paths of the agent's listener and of the output directory of `volease-bench`, which have no test.
- **Test:** `TestFailedOpenUnlocksDirectoryDespiteChildProcesses`.
- **Cost:** None.
