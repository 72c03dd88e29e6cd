# Bug 518: coinciding faults end a term with fast failover

- **Found by:** `volease-bench random --failover`. Of 45,000 schedules, 22 broke P4, P5 or P7, and none safety. After the later fixes, 6 of 20,000 broke P7.
- **Tests:** `TestOpenFailoverSchedulesBreakOnlyProgress` marks it, with the schedules in `bench/sim/testdata/open-failover`.

| Class | Trace | Why it stays |
| --- | --- | --- |
| A sudden delay | Up to 230 ms each way begin at once, with a failover timeout of 300 ms. The probes and the plain renewals need two round trips, and the liveness lease has 200 ms left. | The timeout is the bound on such a delay. Plain leases tolerate it because theirs is 10 s. |
| No spare member | The old holder is cut off together with a minority, and falls back there, so a member keeps its record for 10 s. Another member is down. The new holder's monitor then dies together with a third member. A plain lease would have had 10 s for one of them to return. | Only the old owner's release or an expiry may remove that record (R1). A granted term might be allowed to displace it, but that changes the rule on which the whole proof rests. |

Nine of the 22 had leases of at most 1 s, and most of those ended at their ordinary deadline, as in [bug 61](bug-61-random-schedules.md). One schedule of the second class was traced, and the first is read from its schedules. The others were not traced.

Seed 122 showed the second class at `a4764138`: the revocation of the old holder's fallback missed a member at a partition. It passes with [the adaptive timeout](../../decisions/failover-adaptive-timeout.md),
which changes when that holder falls back. That removes neither class.
