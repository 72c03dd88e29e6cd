# Bug 1366: with a round trip above 1 s, a fallback does not end

- **Found by:** the developer (a model) of [bug 1365](../fixed/bug-1365-no-fast-failover-at-long-round-trips.md), in the testbed. It was not run on real processes.
- **How it shows:** With a failover timeout of 5 s and a round trip of 1.5 s, the holder was still in its fallback 30 s after its monitor's death, in 16 of 16 runs.
  Its term did not end. With 3 s and 940 ms, it found a new monitor in all 16.
- **Cause:** In a fallback, `Tracker.findMonitorTimeout` gives each new monitor `MonitorTimeout`, which is 1 s, for its first reply.
- **Attempt:** With a third of the failover timeout as a further lower bound, the test's holder finds a new monitor.
- **Why it stays:** That also delays the replacement of a dead monitor at ordinary round trips, by up to 0.67 s for timeouts above 3 s. No other test was run with it.
- **Test:** `TestOwnerFindsNewMonitorAtRoundTripAboveOneSecond`, which is expected to fail.
