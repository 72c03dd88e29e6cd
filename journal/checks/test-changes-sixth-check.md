# Check of the changes after `40861a1c`

A reviewer (a model) that wrote none of these changes read them under the rule of [the first check](test-changes-check.md). It changed no code.

## A regression, which was removed

The client's periodic checks had moved to the event loop's timer, to save [idle CPU time](../decisions/idle-wake-ups.md). As tasks, they had kept the starvation detector enabled.
A variant of `TestLeaseIsWonAndKeptAmongCPUBoundGoroutines` held a lease of 10 s on one processor, was idle for 8 s, and then started CPU-bound goroutines. Each version ran twice, on swapped CPUs.

| Goroutines | `40861a1c` | With the change |
| --- | --- | --- |
| 200 | Kept | Kept |
| 500 and 1,000 | Kept | **Lost** |

The change was dropped. The variant takes 40 s and was not committed, so **no test covers this case**.

## Tests

| Change | Verdict |
| --- | --- |
| The audit excuses only timeouts of standby checks under loss | Stricter. An early failure is now always a violation. |
| The audit does not count "unknown" about a suspended term | The judge was wrong, because P6 forbids a name there. The exemption needs fast failover, a term that its client did not know to be valid, and a lost quorum at most 1 s earlier. A new test shows that each condition is needed. |
| A batch of a drain under loss counts for at most 3 inversions of ranks | **Weaker, for a stated reason.** A batch shares its datagrams, so its contests are not independent, and ranks are no promise. Drains without loss keep their full weight. The author's mutant failed in its one run, with 31 against 22, but a defect that inverts only a few batches under loss now passes. `TestRanksAreFollowedInMassChangeUnderHeavyLoss` is unchanged. |
| The audit's pause counts from when the kernel reports the stop | The judge was wrong. Two limits move by the measured delay of the signal, and by nothing else. |
| Each node of the audit is a session | It gives CPU time, and changes no limit or fault. The delay monitor also waits less, so stalls excuse no more than before. |
| `TestRebalanceAndDrainMoveEveryLeaseOfARack` | No promise bounds a rebalance by 1.5 s. The simulation keeps that schedule, real processes get 6 s, and both keep the exact counts. On real processes, a slower rebalance is no longer detected. |
| The scenario tests write to a tmpfs | The assertions are unchanged, and `TestNodesWriteNoFile` treats that path like any other. Their acceptors now have ephemeral state, so restarts with durable state are left to the audit and the runbooks. |
| No scenario test has a higher priority, and with the race detector fewer run at once | As strict. The one simulation that now runs beside them has a single thread. |
| The runbooks' daemons acquire their volumes in one call | The fixture broke the agent's rule for fetching a grant. The assertions are unchanged. |
| The runbooks start one bulk acquisition at a time, and builds have a low priority | They establish a precondition. Each test has its own cluster, whose load is unchanged. |
| `TestVolumesMoveUnderLoadAndOutliveTheirPod` checks the health between handovers | It raced with its own load, whose handovers leave a volume without a primary. It still requires "ok". |
| The tests that name map format 5 | They follow the merged format, and keep their other assertions. |

The other changes add tests or log lines.

The two weaker changes were then withdrawn. The audit counts every inversion again, after a [fix of the product](../bugs/open/bug-63-ranks-not-followed.md#drains-under-loss).
The rebalance has its original schedule on real processes, where it takes 8 to 18 ms. The run with the race detector kept the longer one at first, and has the original one again since the [next check](release-candidate.md) found that weaker too.

## The product

| Change | Finding |
| --- | --- |
| Long first grants above 8,192 claims | Uncontested terms already use that duration, so safety is unchanged. A large server that crashes while it proposes delays a handover for longer, within the known 3.7 s. |
| Beacon slots | Only the phase in a reply and the times of scans change. No deadline depends on them. |
| Paced drains, shared batches and pages that do not wait | They only choose when a holder is asked. An operation can be in the page twice, but its phase admits it to one batch. Drains take longer on busy CPUs. More leases stayed in one simulated drain, [for an unknown reason](../decisions/drain-pacing.md#what-remains). |
| Map format 4 includes the forwarding table | `4ef5e91` has only formats 1 to 3, whose encoding is unchanged. |
| `volease dev` waits until every acceptor is ready | Each start takes a renewal interval and 1 s longer. The tests' timeouts leave room for that. |
| The state log of `replica` commits in a goroutine | Each batch has one goroutine, and is closed under the commit's mutex, so batches keep their order. A writer returns only after the commit of its batch, with its error. |
| The agent waits for its listeners; the launcher's exit status; the CLI's flags; the table of phases | No defect was found by reading. |

## What ran

On a merge of the branches, the ordinary and the long tests of `bench/sim`, `test/failover`, `test/lookup`, `test/moves` and `test/protocol` passed.
So did the changed test of the rebalance, and three tests of `volease dev` eight times each, on 2 CPUs. The reviewer ran neither the audit, the runbooks nor the race detector.
