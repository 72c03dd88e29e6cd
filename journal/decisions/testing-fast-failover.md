# Testing the safety of fast failover

## Problem

The model of fast failover has one volume, and no groups, generations or lookups. The production code needed an adversary of its own, written by somebody else than the owner's side.

## What we built

| Test | Why |
| --- | --- |
| A trace per rule, with the holder's clock at -1% and the acceptors' at +1% | A mutant must fail in every run. Random schedules change with each change of policy. |
| Random schedules on one cell, whose faults begin with a propose or a renewal in the network | The scenario files can aim at hosts, but not at one kind of message. They also have no server credentials and no mixed fleets. |
| `volease-bench random --failover` | It has the real controller, and the checker's progress rules. |

The traces killed 24 of 24 mutants. Each needs a build of about 8 CPU-seconds, so 16 of them are kept. The first version of the random schedules killed 15 of the 24 with 60 seeds. It missed
the two clauses of F7, a grant after a lapse and F10, which is why faults now begin at a datagram, and a reader stays connected to a holder that is cut off.

A resumption after another server's whole term overlaps nothing at any one instant. The test bed finds it at the end of the run, because a deadline never decreases.

## What they found

| Finding | Change |
| --- | --- |
| Safety, by seed 23178 of the random schedules, one of 28,000: the late reply to a plain request counted as covering until the *last* revocation, although an earlier one had ended that coverage at the members. The old term resumed beside the new one. | Such a reply covers only until its send time, as in the model. 45,000 further seeds then passed, with 384,000 early grants and 82,000 resumptions. |
| Safety, by reading and then by a trace: a suspended term counted an attachment if the member's clock, extrapolated from an earlier sample, showed that it preceded the suspension. A suspend stops an acceptor's clock. After a stop of 250 ms, the old term resumed behind the standby's in 4 of 4 seeds. | The proof now comes from a later reply, and needs only the upper bound on the clock's rate. |
| A report reached one of three live members. The holder could not resume, and its two records blocked the standby for 7.5 s. | A suspended term ends 200 ms after a majority has answered without the members that it needs. |
| All three probes of an owner at risk went to members that were cut off together with its monitor, and the next came after the lapse. | The probes repeat every 40 ms, and skip duplicates. |
| An acceptor at its limit of sessions forgot an owner's coverage when that replaced its session. | It keeps the old session. |

The checker had three false findings: a liveness lease that shrinks after a stopped clock, a late write check after the same fault, and a holder that lost its monitor and its quorum together.
[Bug 518](../bugs/open/bug-518-failover-coincidences.md) has what remains.
