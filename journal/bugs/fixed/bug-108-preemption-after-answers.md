# Bug 108: a computation after `Watcher.Next` stopped the event loop

- **Found by:** an independent tester (a model).
- **How it showed:** 2 s leases expired. Eight trials with the second engine did not show it, but the cause was still there.
- **Cause:** The runtime's monitor thread, which preempts goroutines, sleeps in a process that has only run the loop. Only a grant woke it.
- **Fix:** Every event that wakes the application does.
- **Tests:** `TestAnswersEnablePreemption`.
- **Cost:** By reasoning: one `getpid` call per iteration that has a result, and a timer for 250 ms after it.
