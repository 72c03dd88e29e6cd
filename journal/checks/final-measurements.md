# Measurements at the end of the bug round

## The full fleet on machines

**Question.** Load shedding, the watches and the choice of ports have changed since [the last table](where-the-time-goes-after-rack-slots.md).
Does a rack of the full fleet still fail over as fast, without losing a healthy lease? On 32 cores the takeover waits for CPU time, which hides such a change.

**Method.** The job, the 42 machines and the limit are those of that table, with a round trip of at least 2 ms. The code is that of `e6d18aa1`, the seeds are 9901 to 9903, and each run ends at 22 s.
Times are in ms from the power loss, when **half, 90% and the last** had finished. The shares are the percentages of the CPU time up to the 90%: **computing, sending, disk, steal, idle**.

| | Limit | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- | --- |
| **The job:** freeze p50, p99, maximum | 406, 456, 456 | 596, **690**, 725 | 652, **774**, 809 | 643, **775**, 796 |
| Its p99 over the limit | | 1.5 | 1.7 | 1.7 |
| Volumes that moved | | 39,505 | 44,547 | 39,499 |
| Healthy leases lost; late handovers | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| **Detection**, 80 servers: terms end | 391, 431, 441 | 354, 355, 356 | 394, 395, 397 | 418, 419, 420 |
| First successor | 404, 444, 454 | 392, 408, 412 | 447, 459, 471 | 463, 481, 483 |
| CPU shares | | 7, 11, 0, 6, 76 | 7, 11, 0, 5, 77 | 7, 12, 0, 6, 76 |
| **Takeover**, about 3,000 standbys | 454 | 506, 569, 631 | 559, 626, 692 | 565, 659, 720 |
| CPU shares | | 18, 23, 0, 8, 51 | 20, 24, 0, 8, 47 | 18, 25, 0, 8, 49 |
| Steal time of the last one's machine | | 43% | 55% | 57% |
| **VMs learn the holder**, 100 VM hosts | 456 | 657, 691, 727 | 746, 777, 810 | 762, 781, 797 |
| CPU shares | | 12, 20, 0, 24, 44 | 13, 16, 0, 7, 64 | 11, 15, 0, 3, 72 |
| Steal time of the last one's machine | | 10% | 19% | 59% |
| **Lookup** p50, p99 | 3 | 3.6, 36 | 3.3, 37 | 3.2, 37 |
| **Handover** p50, p99 | 6 | 5.6, 63 | 5.0, 56 | 5.4, 60 |

No run broke a promise, and no lookup of a healthy holder was unknown. Run 3 suspended 7,269 terms for at most 159 ms. No VM observed 3 or 4 takeovers of each run.

The p99 is within twice the limit, and misses the target of 650 ms. These machines had less steal time than the earlier ones (8% instead of 16 to 25% in the takeover), and no earlier build ran on them,
so the fall from 894-1,333 ms is no measured gain. The VMs still learn of the last grants about 100 ms after them, on machines that are half idle. That was not traced.

## One machine

These figures of [performance.md](../../docs/performance.md) come from otherwise unused machines with 32 cores, on which up to four cases ran at a time on separate CPUs. The simulations ran on a shared one.

| Figures | Commit | Seeds |
| --- | --- | --- |
| Beside etcd; the rack on 6 cores; 2,000 primaries per server | `ca1f6cb2` | 8301 to 8303 |
| The full fleet with plain leases; `retry-storm`; the drain on 6 cores; the commit of a map; the interfaces | `a065469c` | 9701 to 9703 |
| `BenchmarkServerFailure` | `14775b73` | |
| The simulated full fleet; the random schedules | `53952471` | 9801; from 12,000,000 |
| Single servers; `rack-failure`; `rolling-restart`; the drain on 11 cores | [`7f328603`](one-machine-after-limit-fixes.md) | |
| The full fleet with fast failover on 32 cores; starved servers | `21cced2f` | 9811 to 9813; from 9821 |
| Starved acceptors | `7e3ad0d7` | From 9823 |

Several figures were worse than the documented ones, so `d0ca6e42` ran alternately with the new code, three times each.

| Measure | Documented before | `d0ca6e42` | New |
| --- | --- | --- | --- |
| Freeze p99 with 1 s leases (s) | 1.14-1.20 | 1.39-1.53 | 1.42-1.51 |
| Cores with a process per server | 1.01-1.18 | 1.80-1.84 | 1.64-1.66 |
| Bytes per lease in the clients | 757 | 896-908 | 895-941 |
| `volease run` of `true` (ms; one run on 3 shared CPUs) | 62 | 105 | 88 |
| 500 simultaneous writes, p99 (ms) | 73-75 | 101-234 | **367-643** |
| From a takeover to the first write, p99 (ms) | 80-100 | 114-201 | **308-381** |
| Write stall when a secondary hangs, p99 (ms) | 536-602 | 484-652 | **706-792** |
| Write stall when a primary is handed back, p99 (ms) | 60-71 | 73-101 | **113-151** |
| Timeouts of healthy secondaries | | 0 | **18, 2 and 7** |

The first four were as bad in the release. The others are the cost of the syncs and the second round trip that bugs 902 and 1023 needed: before 1023's fix, on another machine, the writes took 184-289 ms.
The full fleet's lag with plain leases (312-431 ms, documented as 273-299 ms) has no such comparison. Its slowest run had ten times the steal time of the quietest.

## Starved acceptors

One of three runs of `21cced2f` lost 9,835 leases, although four earlier runs had lost none. The suspect was the fix of bug 1240, which sends retransmissions with a lower priority.
So `ca1f6cb2`, which lacks that fix, alternated with `7e3ad0d7`, four times with four runs at once.

| | `ca1f6cb2` | `7e3ad0d7` |
| --- | --- | --- |
| Runs that lost leases | 15 of 16 | 1 of 16 |
| Leases lost in them, of 200,000 | 16,623 to 200,000 | 18,878 |
| Unknown lookups 8 s after the trigger | 3 to 100% | 0.5 to 3.1%, and 50% in that run |

The suspicion was wrong: the new build is far better. Which change did that, and why, was not traced. The four earlier runs had understated the bug, which stays open as [58](../bugs/open/bug-58-full-fleet-overload.md).
