# Bug 721: fast failover freezes volumes under a load that plain leases survive

- **Found by:** an independent tester (a model), with the fleet of [bug 720](../fixed/bug-720-starved-host-collapses.md).
- **How it showed:** 100 servers needed 0.30 cores with fast failover, and got 0.7 times that. Two runs had 143,000 and 230,000 frozen
  volume-seconds, and lost 4,604 and 9,697 leases. Plain leases lost none at 0.19 cores. Most of the harm is suspension, not loss.
- **Test:** `TestUnreportedStarvedHolderKeepsServing`.

## Causes

1. An owner stays suspended while its monitor withholds the report (F13), so nobody serves the volume. The fallback takes about three time
   slices: probe, plain renewal and reply. Reports came up to 7 s after the starvation began.
2. `extendHorizon` keeps a fallback's deadlines only 0.45 to 0.95 s ahead, so each longer stall suspends all terms again: 10,000 to 19,000
   suspensions in every 4 to 6 s, with almost no reports.
3. The causes of bug 720 add their load.

## Fix

The owner's beacons ask for a liveness lease that follows its delays (F14), and a lapse that was not reported ends with one reply (F15).
[The decision](../../decisions/failover-adaptive-timeout.md) has the designs and their measurements.

**Cost:** A monitor reports nobody in its first 5 s. An upgraded server has no fast failover until its pod has an upgraded acceptor. A server that dies just
after one pause fails over later by up to that pause, and after recurring delays within 5 s.
