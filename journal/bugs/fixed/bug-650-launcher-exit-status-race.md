# Bug 650: a data race in the launcher when a node exited unexpectedly

- **Found by:** `TestUnexpectedExitOfNodeFailsTheRun` with `-race`, on saturated CPUs.
- **Cause:** The exit is the cause of the run's cancellation, and its text had the exit status. A cancelled control call formatted that text while the launcher reaped the node.
- **Fix:** The launcher adds the status to the error after it has reaped all nodes. The message is the same.
