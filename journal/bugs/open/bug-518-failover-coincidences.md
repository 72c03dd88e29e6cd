# Bug 518: coinciding faults end a term with fast failover

- **Found by:** `volease-bench random --failover`. Of 45,000 schedules, 22 broke P4, P5 or P7, and none safety. After the later fixes, 6 of 20,000 broke P7.
- **Tests:** `TestOpenFailoverSchedulesBreakOnlyProgress` and `TestRareOpenSchedulesBreakOnlyProgress` mark it, with the schedules in `bench/sim/testdata/open-failover`.

| Class | Trace | Why it stays |
| --- | --- | --- |
| A sudden delay | Up to 230 ms each way begin at once, with a failover timeout of 300 ms. The probes and the plain renewals need two round trips, and the liveness lease has 200 ms left. | The timeout is the bound on such a delay. Plain leases tolerate it because theirs is 10 s. |
| No spare member | The old holder is cut off together with a minority, and falls back there, so a member keeps its record for 10 s. Another member is down. The new holder's monitor then dies together with a third member. A plain lease would have had 10 s for one of them to return. | Only the old owner's release or an expiry may remove that record (R1). A granted term might be allowed to displace it, but that changes the rule on which the whole proof rests. |

Nine of the 22 had leases of at most 1 s, and most of those ended at their ordinary deadline, as in [bug 61](bug-61-random-schedules.md). One schedule of the second class was traced, and the first is read from its schedules. The others were not traced.

Seed 122 showed the second class at `a4764138`: the revocation of the old holder's fallback missed a member at a partition. It passes with [the adaptive timeout](../../decisions/failover-adaptive-timeout.md),
which changes when that holder falls back. That removes neither class.

## With transitions

Of 4,500 fresh schedules of `random --failover --transitions`, 23 failed before the fixes of bugs 1081 to 1083, and 12 after. None broke safety. These classes were traced in an earlier sample:

| Class | Trace |
| --- | --- |
| A fallback under an outdated map | The monitor fails before the holder's next tick has told it of a change of its cell. The members refuse the plain renewals, and the lapse comes before the fetch and the new round (seeds 9101162 and, dense with generations, 9201265). |
| A late end on a long path | A term that cannot resume waits 500 ms and two round trips after its round, which may follow a fetch of the map. At 100 ms it then misses the limit of 1 s (`late-end-after-long-partition.yaml`). |
| A skipped map version | The holder must attach its terms anew, and a lapse in those round trips ends them. Bug 1081 removed only the lapse that the map itself caused. |

The 12 were only read from their schedules. Six stayed suspended for 1.0 to 2.1 s after an outage, two were late handovers at 100 ms, and in one a crashed holder's record probably blocked a bare majority.
Three lost a term with a timeout of 300 ms and a round trip of 100 ms. A fallback begins a beacon period and a third of the timeout after the last answered beacon, and needs two round trips.
The guide had asked for only twice the round trip, and now asks for three round trips plus 150 ms. That is an open limit and no fix:
a timeout between the two can still lose a term when the monitor fails.
In the simulated full fleet, `acceptor-faults` with seed 9801 left 451 of 1.26 million suspended terms suspended for just over 1 s after the stall's end. That was not traced.
A short outage of a holder can also end its term if its monitor has just failed. The checker counts that as `excused_by_lost_monitor`.
