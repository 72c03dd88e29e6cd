# Bug 1365: fast failover never engaged if all acceptors were 100 ms or more away

- **Found by:** an independent tester (a model), on real processes. `d0ca6e42` has it too.
- **How it showed:** With a round trip of 100 ms and a failover timeout of 1 s or 3 s, all servers stayed in `fallback`, with about one lapse per timeout.
  The first write after a crash of the primary took 7.5 to 9.9 s. With a round trip of 90 ms it took at most 1.5 s.
- **Cause:** Each reply that took longer than `BeaconPeriod` counted towards a change of the monitor (F14), whatever the timeout. The next monitor was
  as distant, and each change is a fallback and a lapse.
- **Fix:** Such a reply counts only if the timeout is less than three of its round trips plus 150 ms, which is the guide's bound. It still raises the timeout.
  At the default of 450 ms that bound is 100 ms, so nothing changes at or below the default.
- **Test:** `TestOwnerKeepsMonitorAtLongRoundTrip`. Without the fix, its holder changed the monitor 5 to 18 times in 20 s.
- **On real processes:** With a round trip of 100 ms and a timeout of 1 s, the first write took 10.1, 7.7 and 9.2 s before, and 1.5, 1.4 and 1.5 s after.
- **Cost:** An owner with a longer timeout keeps a slow monitor within the bound (283 ms for 1 s), even if another is faster. Its failover takes that much longer.
  Distant owners are now monitored, so a monitor's death can suspend their terms. In the testbed that happened in 0 to 4 of 16 runs near the bound
  (1 of 16 at the default timeout and 95 ms), and no term ended.
- **Remaining:** [bug 1366](../open/bug-1366-monitor-timeout-below-round-trip.md).
