# The margins of the audit under load

`make test-long-faults` was estimated to fail in a few percent of the runs. A developer (a model) ran it for an hour on 6 CPUs, with three to six workloads at once, where CI has three on 8 CPUs.
The margin of each check was computed from the records. *Amplified* runs repeated one round, some with up to five times the handovers. No limit, seed or fault has changed.

## Causes

| Check | Evidence | Cause | Change |
| --- | --- | --- | --- |
| P5 in a bulk acquisition, and at the start of `one-pod` | On saturated CPUs, 4 of 8 bulk rounds and one start had a late handover. The acquisitions took 0.6 to 2.7 s instead of 0.1 to 0.35 s, and even a process's start took up to 20 times as long. | The kernel divides the CPUs among sessions. A workload was one session, whose steady load used up its share. | Each node is a session. With up to six workloads, the acquisitions took at most 1.15 s, and the slowest handover in them 0.63 s. |
| "unknown share" in `fast-failover` | One run had 33 unknown answers of watches, where 37 are allowed. An agent's terms can give about 90 at once. | The judge. It expected a name for a term that a partition had suspended, although P6 forbids that (F10). | An answer is not counted if the client did not know its term to be valid, up to 1 s after its node lacked a quorum. That exempts up to 0.5% of the answers, and left 0 of those 33. |
| "rank order" in `relays` | Six runs had 0, 0, 1, 2, 8 and 18 inversions, where 20 to 25 are allowed. Nearly all came from the drain under loss, up to 8 from one batch. | A check that had been extended to all members selected the standby that confirmed first ([bug 63](../bugs/open/bug-63-ranks-not-followed.md)). | The product now prefers the first standby, which leaves a sixth of the inversions. Counting at most 3 inversions per batch was tried first, and removed because it was weaker. |
| "standby answer" after a pause | By reading | The judge assumed that SIGSTOP takes effect within 20 ms, but other threads run until one of them has handled it. | The pause counts from when the kernel reports the stop. |

## Failed standby checks under loss

The judge allowed any two failures under loss. It now allows only timeouts, which last 300 ms. An earlier failure is a denial by a majority of the cell, and always a violation.
In 2 million simulated calls with 8 to 25% loss, 560 failed, all by timeout, and none of them at 8%. The 11 failures of an amplified run on saturated CPUs were timeouts too.
The count stays at two, because with 1 failure in 20,000 calls a limit of one would fail 0.2% of the runs.

## Margins that stay

| Check | Worst value in a complete workload | Limit |
| --- | --- | --- |
| P4 | 3.6 s | 5 s |
| P5 under loss | 0.56 s. Of 12,400 in repeated rounds, 4 took over 0.5 s, and each further 100 ms is about five times as rare. | 1 s |
| P7, the time left at a renewal | 440 ms, and 153 ms in a bulk acquisition on saturated CPUs | 0, and no stall excuses it ([bug 59](../bugs/open/bug-59-short-first-grant.md)) |
| "standby answer" without loss | 233 ms | 300 ms and four round trips |
| "watch interval" | 2.48 s on saturated CPUs, and otherwise about 2.25 s | 2.5 s, without stalls |
| "failover time" | The median was 404 to 512 ms. In about half of the runs, one server's takeovers were slow, which is up to 22% of all. Where that was examined, it was the fault 4 s after "flap nodes". | Half of the takeovers |
| "unknown share" of watches | 91 in `one-pod`, 19 in `relays`, 6 in `fast-failover`. Most of those queries began just after the end of a partition. | 390, 180, 37 |
| `test/replicas`, an unreachable primary | Writes stalled for 1.0 to 6.3 s. | 0.5 to 15 s |
| `test/replicas`, a hung server | 410 to 625 ms | 200 ms to 3 s |

## What was not changed

- With five times the handovers on saturated CPUs, 20 of 64,000 handovers missed P5 in runs of the round with loss. That is [a known issue](../../docs/known-issues.md), and the audit has no such load.
- If an agent's client is killed after its first call, the agent cannot tell it from `curl`. Its standbys then stay for the keep-alive timeout, as documented, but the judge excuses that only for a release within 1 s of the kill.
  One amplified run failed P5 in that way, with a client that lived for 200 ms. With the default seed, the shortest life is 370 ms.
- Records on a tmpfs: in 18 minutes beside builds and other tests, no append to the disk took 30 ms.
