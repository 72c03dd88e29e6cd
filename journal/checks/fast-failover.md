# Independent check of fast failover

A reviewer (a model) that wrote none of it read the safety-critical code at `66be09d`, judged the changed tests, and recorded real clients.
It wrote the corrections itself, so nobody else has checked them. [promises.md](../promises.md#fast-failover) lists the promises.

## Reading

It found no second holder, resumption after another term, stale answer, lost write or deadline beyond a suspension. It found one wrong answer:
large batches reported healthy holders as unknown ([bug 550](../bugs/fixed/bug-550-large-batch-loses-fast-holders.md)).

| Suspected | Why it holds |
| --- | --- |
| Coverage across fallbacks and hold-downs | Every path from a plain state to a monitored one passes `endFallback`, after the horizon. A late reply covers only its send time, which every later revocation exceeds. |
| A restarted or former monitor that gets a replayed beacon | It waits a whole timeout from that arrival, so all leases of its earlier incarnation have ended. A beacon names its receiver. |
| `proveAttachments` | A term's last valid instant rises only through attachments that are already proven. The proof needs a lower bound on the owner's clock rate, and an upper bound on the member's. |
| `findLossTime` | It ends only terms that are already invalid, so it affects progress alone. |
| A member's coverage across sessions and restarts | A replaced session inherits it. A session's timeout and the restart wait each outlast all records. |
| A change of the cell in a suspension | The new set alone could lack every voter of an intermediate holder. But the drain (M6) outlasts the term, unless a majority of the old set has renewed it. |
| `UpdateReplica` and G4 | An attempt cannot be granted after another's term without a new counter, which discards the peer's answer. |
| Relays and pushes | A heartbeat tests validity after the round's start, and a push only names a candidate. |
| The agent's sessions | A lease leaves a session without a new epoch only after its client has stopped, or after its own or the session's deadline. |
| Package `replica` | `isChanging` is published before the check under the lock, and no wait for validity holds the fence. |

Two points remain without a test:

- A relayed answer, and now a direct one that has arrived in time, can be delivered after its holder's suspension has begun. P6 holds, and no caller sees that deadline.
- `volease_lease_is_valid` compares a lease's epoch before and after it loads the deadline. If a client applies responses out of order, the epoch can change and return between
  those loads of a descheduled reader. That reader could combine two epochs' deadlines once. This was not reproduced.

## Tests and judges that their authors changed

| Change | Verdict | Correction |
| --- | --- | --- |
| Audit: `mayHaveUnreportedTerm` | It keeps the limit of 1 s, but also counted the releaser's own claims. | Only another server's count. |
| Audit: `hasAgentStopped` | Justified: the agent may have won. It needs a stop within 1 s after the release. | |
| Audit: `isDraining` | Stricter after `--resume`, and otherwise as documented. | |
| Audit: the unrecorded request | As strict for P6: the token must fit the order, which the ended term's does not. | |
| Audit: P7 for an agent's lease that was never seen valid | As strict: the lease still counts, at its end. | |
| Audit: `watchDisk` | **Less strict.** A slow write also excused lookups, watches and unknown answers, which need no disk. | It excuses only the five checks that need votes. |
| Audit: the workload `fast-failover` | **A gap.** P7 excused every loss in the pause of most acceptors, so nothing required a resumption. | The check "resumption". It allows 2% for moving terms, and saw 0 of 1,092. |
| Checker: a shrinking deadline | **Less strict.** The reason concerns liveness leases, but the excuse covered plain terms. | It needs a failover timeout. |
| Checker: a late write check | **Less strict.** It also excused a check that passed long after the term's end and the fault, which no overlap reports. | It needs a check within the term. |
| Checker: a short outage beside a possible monitor | **Too wide.** An acceptor that had failed long before counted if it had just returned. | Only an outage that began recently counts. Any acceptor of the pod still does, because the history names no monitor. |
| `TestReadingPrecedesInstantOnlyAtEveryClockRate` | **Less strict.** Without the drift margin in `proveAttachments`, the traces and 60 random schedules of `test/failover` passed. | `TestAttachmentIsProvenOnlyAtEveryClockRate` |
| The example's tests on plain leases | As strict as in `4ef5e91`, and `test/replicas` has the default. With the default timeout, 38 of them passed once; the migration was skipped. | |

The audit's "failover time" is one median, so it misses the failure of one kind of takeover. In the run below, all 121 takeovers from one isolated agent were plain, 4 s after a round of short faults.
The cause was probably a hold-down, and was not traced. The workload's short pauses last 150 ms, not 300 ms. `TestFailoverScenarios` and `TestFastFailoverOnRealProcesses` judge both more strictly.

## Real clients

All runs used `test/audit` with 4 s leases, at idle priority on a busy machine. The second workload is not in the repository. Each of its three agents had a session, one of them over gRPC.
Its rounds were drains and a change of the map during pauses of 330 to 580 ms, cuts from three to six of seven acceptors with lost reports, recurring pauses before a partition and a kill, a crash, and a pause of most acceptors.

| Workload | Seeds | Terms | Suspensions that Go clients saw | Answers | Violations of any check |
| --- | --- | --- | --- | --- | --- |
| `fast-failover` | 1 | 3,176 | 1,002 | 406,204 | 0 |
| The second | 2, 3, 4 | 4,919 | 959 | 1,121,386 | 0 |

A first run of the second workload broke P4, P5 and "transfer target", because its gRPC client sent no heartbeats. The recording client was corrected.

## Simulations

A variant of `TestRandomSchedules` had 32 volumes, lapsing keep-alives of servers and of single leases, transfers, quiet periods of up to 25 s, and more faults of beacons and replies.
Every 40 ms it also required a majority of live records for each valid term, unless the cell changed in that schedule. 4,000 seeds passed, with 400,670 terms, 123,549 early grants and 74,670 resumptions.

Of 200 seeds, 57 detect a missing revocation and 10 a missing horizon. None detects the late reply that `671e315` fixed, so the variant is weak evidence against faults that need two fallbacks.
A check of the records after each step of the repository's test detected no more than that test does already, and was not kept.

With the corrected checker, 2,000 fresh seeds of `volease-bench random --failover` passed. Of 2,000 without the flag, seed 800796 broke P5, also with the previous checker:
a releaser won again twice in a rolling restart with drains. It was not traced.

## Not checked

The C header and package `replica` were only read. No run had 10 s leases, several pods, a real suspend, or more than 400 volumes.
