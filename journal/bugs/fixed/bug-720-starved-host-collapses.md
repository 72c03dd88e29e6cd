# Bug 720: lookups do not recover after 3 s of starvation

- **Found by:** an independent tester (a model), with 400 servers, 200,000 volumes, watches and 3,000 lookups a second on 10 CPUs.
- **How it showed:** Every fourth server shared one CPU, and those 100 needed 0.16 cores with plain leases. They got 0.06 cores for 3 s, and then
  1.5 times their need. 49 to 61% of the lookups were unknown 8 to 14 s later in 6 of 6 runs, against 0.8% without the 3 s. Up to 3,039 plain
  leases ended. No socket dropped a datagram, but those servers received 7,260 a second instead of 1,260.
- **Fix:** A node takes the lateness of its own timers as its stall ([the options](../../decisions/load-shedding.md)). After 400 ms it drops the clients' lookup requests
  in its socket. After 200 ms a server's watches yield, and it keeps its relay. A late heartbeat gets the reports, and holders allow for the round's duration.
- **Tests:** `TestStarvedHolderDropsRequestsThatWaitedInItsSocket`, `TestOnlyStallMakesWholeSocketStale`, `TestLateHeartbeatGetsReport`,
  `TestHolderKeepsRelayWhoseRoundIsProlonged` and `TestWatchesOfStalledServerYield`.
- **Cost:** A fresh request that arrives at the end of a long stall needs its retransmission. A stalled server's watches report "unknown" instead of asking.
- **Changed test:** `TestCPULimitStarvesRenewals` needs a simulated server to lose its leases. At the lowest CPU limit it now keeps those of 10 s, so the test has leases of 1 s.

## Causes

1. `Loop.readSocket` stamps a datagram when it reads it, so `MaxQueueDelay` does not see the socket's queue. A process that has waited for a CPU
   answers its whole 4 MiB buffer, long after the callers' timeouts.
2. `collector.handleHeartbeat` ignores a late heartbeat, and reports travel in the answers to heartbeats. A slow server thus gets no report, and
   queries all its own watches: 20,000 of 50,000 were overdue within 4 s.
3. Slow holders prolong a relay's round to 1 s, and `relayLink.handleSchedule` allows its answer 750 ms. Healthy servers leave a healthy relay.
4. Go's `sysmon` takes 20 to 27% of the starved CPU time. That needs many processes per CPU, so the test overstates the bug.

## What was tried

A prototype of 130 lines took each datagram's age from `SO_TIMESTAMPNS`, dropped lookup requests older than 200 ms, let a late server's own
watches yield, and corrected the relay's rules.

| Build | Leases lost | Unknown lookups (%) |
| --- | --- | --- |
| Unchanged | 1,450; 3,039; 0 | 61; 58; 54 |
| Prototype | 0; 0; 0 | 0.7; 0.8; 0.8 |
| Only dropping old requests | | 44; 57 |
| Only the relay's rules | | 58 |

It was not merged, because the kernel's timestamps use the wall clock (P8). It did not help `retry-storm`.
