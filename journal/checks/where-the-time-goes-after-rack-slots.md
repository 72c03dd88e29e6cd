# Where the time of a rack's failover goes, with one beacon slot per rack

## Question

How far is the full fleet's failover from its limit with shared beacon slots, batched reports and the advance question, and which phase takes the rest?
And if two machines are starved during a lookup surge, do the other machines keep their leases, and how soon do the starved ones recover?

On 32 cores the takeover waits for CPU time, and all servers share the starved CPUs. The smallest cluster in which no machine has a cell's majority has 42 machines with 8 cores.

## Method

The job, the machines and the limit are those of [the earlier table](where-the-time-goes.md), with a round trip of at least 3 ms. The runs with a * end at 22 s, before the rack returns.
Run 1 has the code of `e2c99f7e`, and the others that of `19ed00fc`. **Every run had machines with over 50% steal time.** For run 3, the failing pod was moved to the 13 machines that had had the least.

The phases are from `volease-bench phases`. Rows with † come from the same histories, through a program that is not kept.

## The table

Times are in ms from the power loss, when **half, 90% and the last** had finished. The shares are the percentages of the CPU time up to the 90%: **computing, sending, disk, steal, idle**.

| | Limit | Run 1 * | Run 2 | Run 3 * |
| --- | --- | --- | --- | --- |
| **The job:** freeze p50, p99, maximum | 406, 456, 456 | 791, **1,332**, 1,530 | 780, **1,333**, 9,575 | 629, **894**, 957 |
| Its p99 over the limit | | 2.9 | 2.9 | 2.0 |
| Volumes that moved | | 40,145 | 37,614 | 41,971 |
| Healthy leases lost; late handovers | 0; 0 | 0; 0 | **1; 16** | 0; 0 |
| **Detection**, 80 servers: terms end | 391, 431, 441 | 396, 402, 405 | 352, 356, 1,208 | 403, 404, 405 |
| First successor | 404, 444, 454 | 448, 467, 481 | 402, 746, 9,474 | 457, 469, 474 |
| CPU shares | | 7, 12, 0, 21, 61 | 9, 13, 0, 16, 62 | 6, 11, 0, 16, 67 |
| Why the last was last | | The same slot as all | 42 to 52% steal on the failing rack's machine. One server was never reported; untraced. | The same slot as all |
| **Takeover**, about 3,000 standbys | 454 | 589, 694, 1,026 | 629, 1,276, 9,548 | 581, 658, 838 |
| CPU shares | | 14, 18, 0, 25, 42 | 10, 15, 0, 16, 59 | 16, 20, 0, 18, 47 |
| Grant p50, p99 † | 404, 454 | 570, 969 | 460, 1,274 | 528, 713 |
| Why the last was last | | 58% steal on its machine | It waited for that server's lease | 63% steal on its machine |
| **VMs learn the holder**, 100 VM hosts | 456 | 803, 1,358, 1,535 | 1,307, 9,556, 9,582 | 769, 858, 957 |
| CPU shares | | 8, 15, 0, 51, 26 | 5, 15, 0, 40, 41 | 9, 15, 0, 3, 72 |
| Grant to VM, p50 and p99 † | 3 | 231, 738 | 253, 761 | 108, 343 |
| Why the last was last | | 57% steal on its machine | 45% steal, and that server | Waiting for others: its machine was 77% idle |
| **Lookup** p50, p99 | 3 | 6.1, 92 | 6.0, 501 | 4.9, 83 |
| **Handover** p50, p99 | 6 | 9.5, 125 | 10.3, 225 | 10.4, 107 |

Run 2's lost lease and the late handovers that were read were in another pod, which had a machine with 68% steal time. The lookups of 181 of its volumes were not judged, because their first terms had expired in the warm-up.
No run had two holders or a stale answer.

Two further runs are void. Some machines missed the start of the first, and began the second, with `d0ca6e42` and the same seed, while the others still ran. Both thus had the same keys and volumes, and each history lacks the other's terms.

## What stands in the way

The targets of 520 and 650 ms are missed. Detection is now at its limit: in runs 1 and 3, all 80 servers have a successor within 35 ms of the median. The rest comes after the report, on machines that are 40 to 70% idle,
and the last host is on a machine with over 50% steal time, or waits for one. Half of the VMs still learn of a grant 108 ms or more after it. That is probably the yield of the pushes, for clients that
[ask no standby while requests queue](../decisions/advance-question.md); it was not traced. No set of 13 machines stayed free of steal time, so the row's condition was never met.

## Two starved machines

The machines of two racks of the failing pod lost 80% of every core to a real-time process, from 5 to 15 s. The VMs made ten times their lookups from 7 to 15 s, and a third rack lost power at 8 s.
`run-machine` refuses a rack's replacement, so that was left out. Each build ran once, with one seed.

| | `d0ca6e42` | `e2c99f7e` |
| --- | --- | --- |
| Healthy leases lost | 96,429 | 9,992 |
| On the starved machine with under 10% steal time | 0 | 0 |
| On the starved machine that also had 25 to 65% steal time | 17,729 | 9,112 |
| On other machines | 78,700, all in a pod whose lookups failed from before the trigger | 881, in three racks |
| Late grants | 41,797 | 3,170 |
| Suspended volume-seconds | 117,762 | 148,120 |
| Unknown lookups with a healthy holder | 11.5% | 3.9% |
| Freeze p50, p99 (s) | 1.25, 13.0 | 1.23, 15.2 |

Both targets are missed: other machines lost leases, and the second starved machine won its last volumes 7 s after the trigger's end, not 3. It was at most 16% idle until then. The lookups of 12,647 volumes were not judged.
The steal time differed between the two runs, so the smaller loss is no measured gain.

## The other measures

The first three pairs ran alternately on an otherwise unused machine with 32 cores, the simulations with seeds 71 to 73. "Before" is `880b39fd`. On real processes it also has the benchmark's VM tick of 10 ms, so that this correction is not counted as a gain.

| Measure | Before | After (`f82399d5`) | Target |
| --- | --- | --- | --- |
| `volease-fast`, 3,960 servers: freeze p99 (ms) | 811; 794; 693 | 659; 854; 778 | |
| Its ratio to `etcd-1s` | 0.33; 0.41; 0.35 | **0.30; 0.34; 0.39** | 0.25 |
| A pod with 2,000 primaries per server, on 24 cores: p99 (ms) | 1,637; 2,469; 2,316 | **1,725; 1,510; 1,486** | 1,000 |
| CPU time per moved volume, 135 servers on 6 cores (us) | 239; 281; 278 | **189; 201; 191** | 130 |
| Its parts, medians: acceptors, servers, VMs | 66, 100, 105 | 36, 82, 75 | |
| Its freeze p99 (ms) | 531; 532; 558 | 468; 461; 448 | |
| Simulated pod: p99 (ms) | 570; 572; 560 | 412; 376; 423 | 470 |
| With ten times the lookups | 568; 568; 546 | 412; 376; 423 | 700 |
| With VMs that only watch | 566; 564; 545 | 466; 433; 478 | 700 |
| With 2.5 ms, loss and a bottleneck | 723; 745; 697 | 557; 520; 585 | |

- **Beside etcd,** a quarter of 2.0 to 2.5 s leaves 50 to 175 ms after the failover timeout, in which one client must win and look up 40,000 volumes. Its p50 alone is 598 to 712 ms.
- **With 2,000 primaries,** the grants end after 1.1 to 1.3 s, later than before (0.9 to 1.1 s), and the VMs learn sooner. The acceptor's engine has [a flat profile](../decisions/bounded-steps.md#the-acceptors-work-in-a-takeover).
- **The CPU time** is flat too. In the full fleet's steady state, sending takes 19%, Go's scheduler and its polling 17%, and no function of the product 1%.
- **The full fleet on 32 cores** is 88 to 93% busy before the fault, so about 3 cores must supply about 8 core-seconds. [The slots](../decisions/rack-slots.md#the-full-fleet-on-32-cores) list its runs.

The failover of a server that dies together with its monitor was not studied.
