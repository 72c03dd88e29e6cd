# One beacon slot per rack, and one batch of reports

## Problem

A simulated pod with idle cores needed 566 to 578 ms to fail a rack over, and a moved volume cost 4.9 datagrams where 1.2 would do. Each of a rack's nine monitors had
[its own phase](beacon-slots.md), and reported one server at once and the others 50 ms later. So the takeover had up to 18 bursts, and its own load made F13 withhold the last reports.

## Options

The figures of the first four rows are from prototypes on `d0ca6e42`, each alone, with three seeds.

| Option | Simulated p99 (ms) | Datagrams per volume | Verdict |
| --- | --- | --- | --- |
| None | 566; 578; 568 | 4.6 | |
| A report waits 3 ms for the rest of its slot | 513; 536; 521 | 3.4 | Chosen. Its 10 ms between batches were unnecessary, because a recipient gets no batch before it has acknowledged the last. |
| The servers of a rack derive one phase from a member's clock | 574; 510; 495 | 2.0 | The monitor does not know that phase, so its own stall would look like late beacons. |
| One monitor per rack | | As few | It doubled the suspensions in `acceptor-faults`. |
| The monitors of a pod share a phase, and assign each rack a slot | With the batches: 484; 479; 501 (other seeds) | | Chosen. The servers need no change. |

Every 500 ms a monitor asks one of the pod's earlier acceptors for its phase, in turn. So all follow the first one that has owners, without an election or a timeout. A monitor changes its phase only if the
round trip cannot explain the difference. A wrong phase costs only speed.

Detection becomes one draw from 350 to 450 ms for the whole rack. Its mean gains about 40 ms, and its worst case nothing.

## The full fleet on 32 cores

Each pair of rows ran alternately, with the same three seeds. No run lost a healthy lease. The first row is `880b39fd` with the benchmark's VM tick of 10 ms.

| Build | Grant p90 (ms) | Freeze p99 (ms) | Cores of acceptors; servers |
| --- | --- | --- | --- |
| Before | 1,286; 1,868; 769 | 4,247; 3,057; 2,918 | 4.8-5.3; 16.8-17.5 |
| Batches, and 16 slots | 754; 1,365; 744 | 3,546; 4,232; 2,899 | 5.8-6.2; 17.0-17.1 |
| With the advance question, shedding and F14 | 1,560; 729; 1,101 | 2,849; 2,073; 1,859 | 5.5-5.8; 16.2-16.5 |
| The same with 4 slots (chosen) | 1,062; 1,063; 1,029 | 1,710; 1,697; 1,790 | 5.1-5.4; 16.0-16.3 |

With 16 slots a monitor woke up for nearly every beacon, which cost a core, a third of those that are spare. The slots alone thus gained nothing there. A single slot would wake a whole pod at once, and was not tried.

Six later runs of `2b56f9e4`, on a host that withheld 11 to 84 CPU seconds from each, had 2,930, 2,437, 3,424, 2,592, 2,190 and 2,833 ms, with 4.8-4.9 and 15.8-16.7 cores. None lost a healthy lease.
The second was overloaded again 3 s after the fault, with 164,734 suspended volume-seconds and two handovers of over 1 s. [Five more](advance-question.md) had 3.0 to 3.9 s, and one lost a healthy lease.
The build of the table's last row needed 3.0 s or more on that host too, so its 1.7 s holds only on a quiet one.

Ten runs of `328fa89f` logged each server's lapses, fallbacks and rounds, in order to trace that lost lease and the suspensions of 2.7 s. Neither recurred: no healthy lease was lost, and no suspension lasted over 1.4 s.
In the last two rows, a real-time process took random periods of 10 to 300 ms from every core, from 3 s before the fault until the end.

| CPU time taken | Freeze p99 (ms) | Suspended volume-seconds |
| --- | --- | --- |
| None | 2,082; 1,989; 1,833; 1,600; 1,702; 2,247 | 596; 5,529; 1,032; 35,911; 4,656; 30 |
| 12% | 5,533 (20 volumes had not moved after 7 s); 3,317 | 37,548; 6,042 |
| 25% | Over 7,000: a third of the VMs had not learnt the holder when the two runs ended. | 65,156; 41,881 |

Three later pairs, of `328fa89f` and `f8282bb1`, had 2,597, 2,194 and 2,687 ms against 2,452, 2,307 and 2,311 ms. They lost no lease, and used the same CPU time.

Two further runs did not reach time 0, because the host withheld over 1,000 CPU seconds from each.

## What remains

In three of those six runs, half of the rack's servers had no successor for 1.0 to 1.4 s. The likely cause is that one short pause of the host makes all beacons of a slot late, which F13 counts as several symptoms of that rack.
Counting pauses instead would report a starved rack sooner too, so it needs the measurements of [the starved host](failover-adaptive-timeout.md). It was not built, because a starved rack whose second pause exceeds the timeout would then lose its leases, which is worse than a late report.

`TestFailedRackIsReportedInOneBatch` replaced a test whose owners ignored their slots, and allowed three datagrams per member. Such owners now cost one each.
