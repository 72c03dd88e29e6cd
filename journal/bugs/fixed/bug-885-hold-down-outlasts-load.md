# Bug 885: a short burst of load switches fast failover off for up to 43 s

- **Found by:** a review of the known failures (a model), as the second cause of bug 722.
- **How it showed:** On the testbed, a holder stalls six times for 250 ms within 3 s, runs undisturbed for 4 s, and crashes. The takeover takes
  9.2 s. After a single stall it takes less than 560 ms.
- **Cause:** `Tracker.beginHoldDown` fixes the end of a hold-down when it begins, 8 to 43 s ahead. The owner sends no beacon until its last 3 s,
  so nothing shows that the load has ended.
- **Test:** `TestFastFailoverReturnsAfterBurstOfLoad`.
- **Why it stays:** No fix has been tried. The beacons are themselves part of the load, so an earlier return could restart
  [the overload](../../decisions/failover-overload.md). It needs the measurements of [bug 721](bug-721-unreported-owner-stays-suspended.md).
