# Recording and checking suspensions

## Problem

With fast failover a term is valid only while its server's liveness lease lasts, and can become valid again. The checker knew one
deadline per term, so it called every early takeover an overlap, and no fleet on real processes had been checked for safety.

Two things make the record hard. A killed or powered-off process cannot write down its last valid instant. And each server gets ten
deadlines a second, each of which moves the end of about 500 terms.

## Options

| Option | Cost in the full fleet | Verdict |
| --- | --- | --- |
| Store every deadline in every term's slot | 20 million scattered stores a second, in a run whose CPU use is being measured | Rejected without building it |
| Record a suspension when the server notices it | Almost none | Wrong for a process that is killed or hangs, which is the case that matters |
| Sample `IsValid` from a probe, as the first prototype did | 10,000 of the volumes every 10 ms | Misses overlaps of under 10 ms, and the drift margin is 9 ms |
| One liveness slot per process, and one slot per period of validity that refers to it | 40,000 stores a second, 64 more bytes per term, and one pass over a server's terms after each lapse | Chosen |

A period's slot has `fixedUntil` and `limit`, and ends at `max(fixedUntil, min(limit, liveness deadline))`. The engine reports each value before
the application can see it, so the slots are right at every instant, and need no last write. Before a new liveness lease begins, the recorder
copies each period's end into its slot, so that the new lease cannot extend it.

The formula is the engine's claim about `IsValid`. Two things check that claim: the simulated primaries call `IsValid` just before and after a
lapse and during a suspension, and `test/audit` judges only what `IsValid`, `TimeLeft` and the agent return.

## Definitions that needed a choice

- **A term includes the suspensions after which it resumed.** The existing overlap check then also finds a resumption after another holder, and `terms.jsonl` keeps one line per term.
- **A given deadline is binding.** The first version let a later, lower value shorten the record, as a revocation of coverage seemed to need. That would have hidden a revoked deadline which a client still uses.
- **Responsive** means without a quorum for at most two thirds of the failover timeout. The plain rule, an unbroken second with a quorum, would excuse a term that a pause of 10 ms had ended.
- **P4 counts from the plain deadline**, because a monitor can fail with its server. The first version counted from the last valid instant if the next grant came before that deadline, so a takeover after 7 s failed and one after 10 s passed.
- **A write check has a duration.** On saturated CPUs, one that read the clock in a suspension and its validity after the resumption was called a violation. Such a check is now repeated.

## What the scenarios got wrong at first

- Faults of 1.5 to 3 s hid the servers that did not fail over at all: their terms resumed, so they were in no freeze. Faults now outlast a lease.
- With 10% of the secondaries in other pods, a rack failure in every pod takes both copies of 1% of the volumes, which decides the p99.
- A dead path out of eight ended 4, 11 and 9 terms with three seeds, and exactly as many without fast failover. `short-faults` has one out of 32.
- A stall of most acceptors ends terms that are younger than about 2 s, also without fast failover. `acceptor-faults` has no churn.

## What the checks found

- One pause of a monitor for 250 ms counted as four incidents, and put its owners in a hold-down. Their rack then failed over in 7 s.
- A server's watch of its own term stayed "unknown" after a suspension.
- In the warm-up of the full fleet on shared CPUs, 4,687 healthy leases expired early, which `healthy_leases_lost` omits. The report now has `expired_in_warm_up`.
- A member that is cut off together with the holder keeps its record for a lease duration after the takeover.
- A holder that lost its monitor and one member lost its terms if a third member lacked their attachment and was in backoff.

## Mutants

`scenarios/failover/races.yaml` made the checker fail for 15 of the first 23 engine mutants of `test/failover`, in one run of 24 s. A mutant of F10 fails it once the confirmation's
duration is mutated too. The other seven, both of F7 among them, need a second monitor, a stopped clock, a new session or generations, and only their traces detect them.
4,000 dense random schedules found neither mutant of F7.

The audit's workload `fast-failover` was run once with the mutant of F6 in its Go clients. It reported 381 violations each of P1 and P2, and 10,731 of P6.

## The peer comparison

`volease-fast` first froze for 9.9 s with 200 and with 2,000 servers, and for 446 ms with 100. The `acquire` phase saturates the one client process, so its servers hold down. The run now waits up to a
minute for them. That is not enough for 2,000 servers on 4 CPUs: 1,625 were still degraded after the first minute, and 864 after the second.
