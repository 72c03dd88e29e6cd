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

## What was tried

In a prototype of 20 lines, an owner falls back without a probe after a second late beacon, and its horizon grows by four times the stall.

| At 0.24 cores | Leases over 1 s without a primary | Suspended (1,000 volume-seconds) | Unknown lookups (%) |
| --- | --- | --- | --- |
| Unchanged | 1,279; 5,623; 0 | 152; 173; 20 | 60; 53; 1 |
| Prototype | 515; 2,837; 0 | 13; 23; 3 | 58; 56; 1 |
| With the prototype of bug 720 | 68; 104; 16 | 9; 7; 4 | 1; 1; 1 |

It is not merged, because it helps little without the other one. A server that dies within about 1 s plus four times its last stall would fail
over like a plain one. At 0.17 cores both together still lost 8,988 leases. A fallback after any stall of 100 ms broke
`TestLateHolderKeepsLeaseThroughStarvation`.
