# Bug 885: a short burst of load switches fast failover off for up to 43 s

- **Found by:** a review of the known failures (a model), as the second cause of bug 722.
- **How it showed:** On the testbed, a holder stalls six times for 250 ms within 3 s, runs undisturbed for 4 s, and crashes. The takeover takes
  9.2 s. After a single stall it takes less than 560 ms.
- **Cause:** `Tracker.beginHoldDown` fixes the end of a hold-down when it begins, 8 to 43 s ahead. The owner sends no beacon until its last 3 s,
  so nothing shows that the load has ended.
- **Test:** `TestFastFailoverReturnsAfterBurstOfLoad`.
- **Fix:** A hold-down is now only a longer timeout with fewer beacons, which ends 3 to 5 s after the last late one. The beacons become more frequent step
  by step, so a load that does not fit shows before the timeout is short again ([decision](../../decisions/failover-adaptive-timeout.md)).
- **Cost:** That of [bug 721](bug-721-unreported-owner-stays-suspended.md).
