# Bug 414: a blocked stderr made the agent exceed its 13 s after SIGTERM

- **Found by:** an independent tester (a model), as a remainder of [bug 396](bug-396-close-repeats-release-timeout.md).
- **How it showed:** With 10,000 leases, no `Release`, 1 Mbit/s and stderr on a full pipe, the agent exited after 13.03 to 13.08 s.
- **Cause:** The log's `flushTimeout` of 1 s followed the `ShutdownTimeout` of 12 s, which left no margin.
- **Fix:** That `flushTimeout` is 500 ms.
- **Test:** `TestCloseWithBlockedOutputMeetsAgentExitDeadline`. On real processes the case took 12.52 s in both of two runs.
- **Cost:** By reasoning, every command, `Client` and `Copy` has 500 ms instead of 1 s to write its queued log records to a slow output when it closes.
