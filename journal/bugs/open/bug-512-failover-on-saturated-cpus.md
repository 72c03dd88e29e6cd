# Bug 512: fast failover loses leases on CPUs that plain leases survive

- **Found by:** the rack failure of `scenarios/machines/fast-rack-power-loss.yaml` on real processes that share saturated CPUs. At full scale on 32 cores, three runs at `9e92188` lost 0, 33 and 0 healthy
  leases, and plain leases none. [The decision on overload](../../decisions/failover-overload.md) has the smaller runs, and what was tried.
  One pod on 13 machines lost 15,109, 0 and 570, and plain leases none; [those runs](../../checks/fast-failover-on-machines.md) had a starved rack.
- **Tests:** `TestStarvedHolderKeepsLeaseOnSaturatedHost` marks the first cause. The simulator's shared cores show neither: they delay all processes alike.

| Cause | Why it stays |
| --- | --- |
| The scheduler starves one busy process for 350 ms, while less than a quarter of its monitor's other owners are late, and [its rack has no symptoms](../../decisions/failover-starved-racks.md). It is reported. | The monitor cannot tell that from a hang. A lower threshold would slow down real failovers after every short stall of a shared host. |
| The takeover begins while the beacons still use CPU time. Terms are then suspended, and new ones, which are short, expire. | A late owner now has a longer timeout and fewer beacons from its second late one on ([decision](../../decisions/failover-adaptive-timeout.md)). A load that delays its first one by 350 ms gives no such warning. |
