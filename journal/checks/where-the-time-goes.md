# Where the time of a rack's failover goes

## Question

How far is the full fleet's failover from the limit of its hardware, which phase takes the rest, and under which load does it break?

One machine with 32 cores cannot answer that, because the fleet's 4,200 processes saturate it. The smallest cluster that is known to
carry the fleet has 38 machines with 8 cores.

## Method

The job is `scenarios/machines/fast-rack-power-loss.yaml --full-scale`, with the engines of `40861a1c` and seeds from 7101. It has 4,000 servers, 100 acceptors, 2 million volumes
and 60,000 VM lookups a second. Each rack of the failing pod had a machine, its VMs three, each other pod six, and the reference clock one. A power loss is a `SIGKILL` of the rack's processes.

The machines were virtual, with an MTU of 1,500 bytes and a round trip of at least 2 ms. Their tunnels ran on their own cores, and their speed varied by a factor of 2.
**In every run of the job, the hypervisor withheld 51 to 69% of the time of at least one machine**, and which ones changed within minutes.

The phases and CPU shares are from [`volease-bench phases`](../../docs/guides/benchmarks.md#several-machines), and the requests from `check`. Rows with † come from the same histories, the monitors'
log lines and a further sampler of `/proc`, through scripts that are not kept. The times of log lines rest on a mapping of wall clocks, and the others are exact to a few ms.

## The table

These are the first three runs. Times are in ms from the power loss. Three times are when **half, 90% and the last** had finished.
Five shares are the percentages of the CPU time up to the 90%: **computing (user), sending (system and interrupts), disk, steal, idle**. Each machine counts by its volumes in that phase.

| | Limit | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- | --- |
| **The job:** freeze p50, p99, maximum | 406, 456, 456 | 685, **1,496**, 2,249 | 689, 994, 1,037 | 817, **2,079**, 41,903 |
| Its p99 over the limit | | 3.3 | 2.2 | 4.6 |
| Volumes that moved | | 36,555 | 38,761 | 40,981 |
| Healthy leases lost | 0 | 0 | 0 | **98,587** |
| **Loading**, 4,000 servers (s from the first request) | 5, 9, 10 | 6.0, 9.9, 13.3 | 5.8, 9.7, 12.2 | 6.0, 10.0, 12.3 |
| One server, from its own request † | | 94, 210, 1,440 | 103, 181, 992 | 111, 209, 1,481 |
| CPU shares | | 6, 13, 0, 13, 68 | 6, 12, 0, 13, 68 | 6, 13, 0, 14, 67 |
| Waiting for | | The benchmark's pace | The same | The same |
| Why the last was last | | Asked late; 50% steal | Asked late; 33% steal | Asked late; 34% steal |
| **Detection**, 80 servers: terms end | 391, 431, 441 | 396, 437, 438 | 358, 416, 424 | 365, 425, 437 |
| Reported † | 400, 440, 450 | 444, 456, 497 | 425, 482, 493 | 411, 483, 496 |
| First successor | 404, 444, 454 | 468, 492, 528 | 463, 519, 531 | 443, 511, 528 |
| CPU shares | | 8, 13, 0, 18, 61 | 9, 15, 0, 16, 60 | 9, 15, 0, 20, 56 |
| Waiting for | | The failover timeout | The same | The same |
| Why the last was last | | Probably a recent beacon, and the 50 ms between batches of reports | The same | The same |
| **Takeover**, about 2,950 standbys | 454 | 543, 595, 1,293 | 570, 632, 747 | 630, 884, 26,092 |
| Their 33 or 34 machines † | | 585, 621, 1,293 | 627, 663, 747 | 712, 985, 26,092 |
| CPU shares | | 16, 21, 0, 20, 43 | 16, 22, 0, 21, 41 | 13, 19, 0, 26, 41 |
| Time in which a thread waited for a CPU † | | 33% | 35% | 37% |
| Busiest acceptor (cores) † | | 0.83 | 0.72 | 0.65 |
| Waiting for the acceptors: report to grant, p50 and p99 † | 4 | 99, 652 | 98, 197 | 128, 460 |
| Why the last was last | | 60% steal on the machine that had all of the slowest 1% | 52% steal on that machine | The old holder won after its return. The slowest 1% were in the cell shared with [a collapsed pod](#a-starved-machine-does-not-recover) |
| **VMs learn the holder**, 100 VM hosts | 456 | 669, 1,583, 2,250 | 743, 829, 1,037 | 1,080, 25,497, 41,904 |
| Their 27 machines † | | 679, 1,583, 2,250 | 751, 965, 1,037 | 1,088, 27,833, 41,904 |
| CPU shares | | 12, 17, 0, 8, 64 | 13, 19, 0, 15, 53 | 7, 15, 0, 13, 65 |
| Waiting for [the postponed pushes](#the-largest-avoidable-wait): grant to VM, p50 and p99 † | 2 | 145, 768 | 175, 489 | 270, 895 |
| Why the last was last | | Waiting for others: its own machine was 73% idle | 26% steal on its machine | Its machine had collapsed, and was 3% idle |
| **Lookup** p50, p99 | 2 | 3.2, 41 | 4.1, 62 | 9.3, 1,493 |
| **Handover** p50, p99 | 4 | 6.3, 73 | 8.3, 95 | 13, 2,390 |

System time also includes timers and wake-ups, and user time includes the tunnels. Processes outside the benchmark, mainly those tunnels, had 17 to 24% of the pod's busy time in the takeover.

### How the limit was counted

| Part | Time | Count |
| --- | --- | --- |
| Detection | 350 to 450 ms | The timeout of 450 ms counts from the last beacon, which was up to 100 ms before the fault. |
| Round trips | 6 ms | Report and promise, propose and accept, and the VM's question to the holder take 2 ms each. |
| CPU | 71 ms | Up to the 90%, run 1 used 6.8 core-seconds more than in steady state, or 190 us per volume, on the pod's 96 cores. |
| Bytes | 53 ms | It sent 75,000 further datagrams with 16 MB from 12 machines, at an assumed 200 Mbit/s each. |

Both the CPU time and the bytes fit into the 100 ms over which the timeouts end, so the limit is their last end plus the round trips. The benchmark loads 200,000 leases a second, so loading does not show a limit of the product.

## All runs of the job

From run 4, each other pod had seven machines, so that no machine had a cell's majority. Six machines with much steal time were replaced before run 4, and six before run 7. That did not lower it.

| Run | Freeze p50, p99, maximum (ms) | Steal in the takeover | Healthy leases lost | Late grants, handovers | Lookup p99, handover p99 (ms) |
| --- | --- | --- | --- | --- | --- |
| 1 | 685, 1,496, 2,249 | 20% | 0 | 0, 0 | 41, 73 |
| 2 | 689, 994, 1,037 | 21% | 0 | 0, 0 | 62, 95 |
| 3 | 817, 2,079, 41,903 | 26% | 98,587 | 71,026, 193 | 1,493, 2,390 |
| 4 | 631, 1,633, 6,086 | 8% | 0 | 1, 12 | 512, 396 |
| 5 | 642, 1,281, 8,031 | 17% | 1 | 0, 4 | 501, 164 |
| 6 | 746, 3,737, 29,146 | 14% | 35,767 | 21,341, 122 | 1,065, 2,203 |
| 7 | 770, 969, 1,163 | 16% | 0 | 0, 0 | 71, 127 |
| 8 | 753, 2,066, 4,922 | 21% | 0 | 0, 1 | 78, 143 |
| 9 | 730, 1,429, 2,052 | 27% | 594 | 0, 0 | 251, 331 |
| 10, with [beacon slots](../decisions/beacon-slots.md) | 806, 3,086, 6,549 | 37% | 1 | 0, 16 | 501, 271 |
| 11, the same | 719, 1,678, 5,189 | 25% | 57,783 | 27,503, 91 | 742, 963 |
| 12, the same | 724, 1,816, 24,020 | 22% | 26,124 | 42,482, 118 | 830, 1,530 |
| 13, without slots | 668, 1,029, 1,242 | 21% | 0 | 0, 0 | 81, 158 |
| 14, its seed with slots | 694, 846, 986 | 18% | 0 | 0, 1 | 70, 118 |
| 15, with slots | 656, 784, 794 | 12% | 843 | 0, 0 | 46, 71 |
| 16, its seed without | 676, 875, 928 | 19% | 2 | 0, 4 | 82, 140 |
| 17, without slots | 679, 849, 882 | 23% | 0 | 0, 0 | 52, 79 |
| 18, its seed with slots | 740, 888, 980 | 21% | 0 | 0, 0 | 78, 129 |

Runs 10 to 12 looked like a regression, so the last six alternated between the two versions. They show no difference beyond the variation of the machines.

[The earlier run](fast-failover-on-machines.md#answers) had 633, 756 and 782 ms. No run in this entry had two holders, a stale answer or a token out of order. Where first terms ended
unexpectedly, the lookups of those volumes were not judged: up to 95,521 in the runs of the job, and none in runs 1, 7, 13, 14, 17 and 18.

## What stands in the way

The median is within twice the limit, except in run 3. The p99 is in five of the 18 runs. It follows the most starved machine: a volume has one standby, so no other machine can repeat its work.

### The largest avoidable wait

A VM learns of a grant 140 to 270 ms after it, on machines that are half idle. Acceptors postpone their pushes while they or the new holder have a backlog of lease requests.
Three variants ran on three pods of 14 machines at once, and each ran once on every pod.

| Variant | Grant to VM, p50 (ms) | Grant p99 | Freeze p50 | Freeze p99 |
| --- | --- | --- | --- | --- |
| Unchanged | 145; 165; 202 | 653; 762; 614 | 674; 743; 717 | 810; 1,037; 835 |
| No yielding after the end of a backlog | 135; 211; 153 | 774; 2,752; 675 | 746; 856; 666 | 1,035; 2,763; 952 |
| No yielding and no postponement at all | 34; 25; 42 | 686; 872; 726 | 594; 703; 619 | 766; 958; 1,000 |

So those two rules cause that wait. Without them the median freeze is about 70 ms shorter, but the pushes delay the grants, and the p99 gains nothing. They also
[protect handovers on narrow paths](../decisions/pushes-to-watches.md#what-failed), so they stay. The first guess, that the 50 ms after a backlog were the cause, was wrong.

### A starved machine does not recover

In run 3, one machine of a pod without a fault had 133 servers, three acceptors and 33 to 62% steal time. It used 1.5 cores and sent 5,400 datagrams a second until the VMs began.
It then stayed 95% non-idle for the whole 50 s, sent about 25,000 a second, and dropped up to 21,000 a second in its sockets. Its own servers lost 58,405 leases. It also had the majority of two cells, which the layout should have avoided.

The pod's other five machines sent 150,000 to 220,000 datagrams a second, where about 55,000 are normal. So a starved host attracts more work than a healthy one. Run 6 had the same collapse on a machine without a majority.
This is the kind of [bug 58](../bugs/open/bug-58-full-fleet-overload.md), without a storm. [A smaller fleet](starved-host.md) later traced such traffic to watches. A slow relay was the guess, but in the simulator, 100 to 400 ms of delay and 40% loss at one rack's acceptors added only 7%.

## Limits

These runs change only the named part of the job. They had the same steal time, so they show where the product breaks on such machines, and not on dedicated ones.
`run-machine` refuses a rebalance and a replacement. Those two ran with that check removed, and with only machine 0 changing the map, so their verdicts are approximate.

| Case | Result | What stands in the way |
| --- | --- | --- |
| A rack in every pod, about 205,000 volumes (two runs) | Freeze p50 843 and 785 ms, p99 9.7 and 9.6 s. 0 and 1,131 healthy leases lost. | Half of the servers were reported within 0.51 s, and the last after 9.7 and 7.5 s. The slowest volumes were those of machines with 39 and 64% steal, whose servers probably held down. |
| The failing rack's own machine has 61 to 66% steal (four runs, three of them cut short) | Freeze p50 8.0 s in the complete run | Its servers hold down, and fail over like plain leases. |
| 2,000 primaries per server, in one pod on 14 machines (three runs) | Freeze p50 1.2 s, p99 1.6, 2.5 and 4.4 s. 0, 363 and 0 healthy leases lost. | Each acceptor has one event loop. The two busiest used 0.77 to 0.84 cores while a third of the pod's CPU time was idle, and a grant followed its report by 340 to 430 ms at p50. |
| A whole pod loses power (one run) | 22,651 of its 392,000 volumes moved, with a freeze p50 of 9.7 s and a p99 of 12.9 s. 11,714 healthy leases lost. | The monitors fail with their pod, so nobody reports. 90% of the volumes have no standby elsewhere. Two cells across pods had two members there and a third in the pod with the most starved machine. They had all lost leases but one. |
| Ten times more lookups for 8 s, from 1 s before the fault (one run) | Freeze p50 699 ms, p99 1.7 s. 9.9% of the lookups were unknown, and 29,092 healthy leases lost. | The takeover kept its median. The fleet sent 1.75 million datagrams a second, and the machine with 62% steal collapsed as above. |
| A rack drains about 38,000 leases (three runs) | Half had moved after 1.2, 2.6 and 4.3 s. The first drain ended after 6.2 s, and the others had left 1,984 and 555 leases after 16 s. Handover p99 0.25, 2.9 and 0.58 s. | A server hands over one batch at a time, and each took 100 to 160 ms at p50, while half of the pod's CPU time was idle. The draining machine had 28, 38 and 67% steal. |
| The same with [paced batches](../decisions/drain-pacing.md) (one run, with the seed of the first) | Half had moved after 0.9 s, and the last after 6.3 s. Handover p99 0.16 s. | The draining machine had 4% steal, so the gain may be the machine's. |
| `rebalance` after a rack's return (one run) | Listing the standbys took 35 s. 20,500 of 36,700 primaries then returned in 57 s, and the run ended. | A machine of another pod collapsed, which may have slowed the listing. The pod's CPUs were 65% idle. |
| The same with the pacing, and without the stall at deleted volumes (two runs) | The listing took 12 and 22 s, and the 35,600 and 40,200 primaries had returned after 72 and 105 s. The first run ended before the command. The second command ended after 149 s, with 12,562 failed requests. | It moved 500 to 600 volumes a second, one batch at a time, on an 80% idle machine. It then looks up each of the other 2 million volumes. The failed requests were not traced; the run deleted 100 volumes a second. |
| A destroyed rack is replaced (two runs) | 52 s, and not within 85 s. 1,656 and 4,276 healthy leases lost. | The map needs 13 versions in sequence, with two waits of 12 to 14 s. The pod's CPUs were about half idle. The slow run had a collapsed machine. In the other, all lost leases but one were in other pods, on machines with 56 and 61% steal. |
