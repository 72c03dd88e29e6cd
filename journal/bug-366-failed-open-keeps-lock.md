# Bug 366: a failed `replica.Open` left its directory locked for a moment

- **Found by:** an independent tester (a model).
- **How it showed:** In a program that starts child processes, over a third of the calls after a failed `Open` reported that the directory was in use.
- **Cause:** The fix of bug 263 omitted the error paths, which closed the descriptor without unlocking it.
- **Fix:** The error paths of `replica.Open`, the agent's listener and the output directory of `volease-bench` unlock explicitly.
- **Test:** `replica`: `TestFailedOpenUnlocksDirectoryDespiteChildProcesses`.
- **Cost:** None.
