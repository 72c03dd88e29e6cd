# Bug 581: a preemption delays the start of the polling workers

- **Found by:** one failure of `TestLeaseIsWonAndKeptAmongCPUBoundGoroutines` in about 250 runs of its cases, without any delay of the host.
- **How it showed:** When 64 CPU-bound goroutines started on 2 processors, the event loop was sometimes 700 to 1,050 ms late, and a lease of 1 s ended.
- **Cause:** Each polling goroutine starts the next. If the runtime preempted one of the first before it had done so, no goroutine received the ticks, and later checks found the polling started. The first check could also be preempted in its slow first call of `metrics.Read`, whose lock then blocked the redundant checks.
- **Fix:** Each check resumes an incomplete start, and the first call of `metrics.Read` happens when the loop is created.
- **Test:** `TestInterruptedStartIsResumed`. [The measurements](../../decisions/test-reliability-clients.md#the-start-of-the-polling-workers) used one process per sample.
