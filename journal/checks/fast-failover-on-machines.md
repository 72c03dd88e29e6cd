# Fast failover on separate machines

## Question

Do beacons stay timely, and does a rack's takeover fit into a second, where packets are expensive and each rack has its own CPUs?

One 32-core machine cannot answer that. Its packets cross no network, and with the full fleet's 4,200 processes, the takeover competes with every other server's beacons for the same cores.
The smallest cluster that can is one pod with a machine per rack. The full fleet follows once.

## One pod

[The measurements](measurements.md#fast-failover) have the method and the figures. The median freeze was 760 ms in all three runs, so a rack's takeover itself fits.
The beacons did not stay timely: two runs lost healthy leases, although the machines used under half of their cores on average, and the busiest second 3.4 of 4.
The hypervisor took most of one rack's CPU time in bursts, and F13 ignores a single rack. The freezes of 41 s are the checker's: no VM waited for those volumes. The full fleet has not run.

## Correction

The checker now ends a freeze only at a VM's watch or wait. Judged again, the three runs have a freeze p99 of 9,791, 1,037 and 2,584 ms, and
maxima of 10.1, 1.2 and 2.6 s instead of 41 s.

They also predate [the rules for starved racks and slow monitors](../decisions/failover-starved-racks.md). With those, at `7e62ca1` on a second
set of 13 machines, five of five runs lost no healthy lease, and had a p99 of 2.5 to 9.5 s. The target of 1 s is still missed there.

## Second question

Why was each slow volume slow, and which of those causes are the product's? Machines with 4 cores per rack had up to 65% steal time, so the next runs use 8 cores per rack,
and record the utilization and steal time of each machine, every report, and every change of an owner's state. The full fleet then runs once on machines of the smallest size that carries one pod.

## Third question

Which events precede each lost lease when the full fleet's 4,200 processes share one otherwise unused machine with 32 cores, and why do 2,000 servers in one process stay in hold-downs?

## Answers

The runs of one pod used the scenario with a duration of 22 s, in which the rack does not return, and an MTU of 1,500 bytes. Each rack had a machine, and the VMs three.
[The decision](../decisions/failover-failed-racks.md) has the causes. No run had two holders or a stale answer, or lost a healthy lease after its warm-up.

| Code | Cores per machine | Steal time of the worst machines | Freeze p99 (ms) | Reports on time, of 80 |
| --- | --- | --- | --- | --- |
| `86d235e` | 8 | 45 to 64% at one to four | 881; 1,558; 735 | 80; 72; 80 |
| Its changes but the threshold of an eighth, and spares | 6 | 61 to 75% at three or four, in three runs also at the failing rack's | 10,478; 10,776; 10,251; 1,337 | 0; 0; under 40; 80 |
| `884e8238` and spares | 8 | 12; 3; 62; 62; 24% in the takeover | 728; 729; 1,350; 1,093; 742 | 80 in each |

So most of the earlier miss was the machines', and two rows are hardly comparable. The third row's 13 machines were chosen from 18, of which a short probe had shown steal time at one.
In its two slow runs, 99% were granted within 701 ms, and the VMs' confirmations were late. The second run of the second row had 785 expired terms in its warm-up, of which 665 followed one false report,
and three handovers later than 1 s. Smaller machines without steal time were not tried; the takeover used up to 3.7 cores of a VMs' machine, and 2.7 of a rack's.

The full fleet ran once, with the unchanged scenario, `884e8238` and spares, and seed 5030. The failing pod had the same 13 machines, each other pod six with 8 cores, and the reference clock one.
They used 61 of 298 cores, with up to 52% steal time. The freeze of 37,478 volumes was 633, 756 and 782 ms at p50, p99 and the maximum. No lease was lost, and handovers took 43 ms at p99.

A virtual machine with 32 cores and 27% steal time could not answer the third question: its run was aborted for overload, without a false report.
