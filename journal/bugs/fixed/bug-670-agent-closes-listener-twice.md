# Bug 670: an agent that got SIGTERM at its start closed its socket from two goroutines

- **Found by:** `TestDaemons/agent_with_blocked_log` with `-race`, in 2 of 8 runs with six copies of the package on 8 CPUs.
- **How it showed:** The agent did not exit. The race detector was writing its report to the test's full pipe.
- **Cause:** `http.Server.Close` does not wait for a `Serve` that has yet to start. `Agent.Serve` returned, and that goroutine and the command both closed the listener and its lock file.
- **Fix:** `Agent.Serve` waits for its goroutines.
- **Tests:** `TestServeClosesListenersBeforeItReturns`. With 40 more copies of the subtest in that overload, 4 of 205 hung before, and none of 205 after.
- **Failed attempt:** About 3,900 starts of the agent alone, on saturated CPUs, never showed it.
- **Cost:** None.
