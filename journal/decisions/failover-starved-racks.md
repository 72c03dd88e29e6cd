# Fast failover when a rack's servers starve

## Problem

One pod ran `scenarios/machines/fast-rack-power-loss.yaml` on 13 virtual machines, with 4 cores per rack. Three runs at `671e315` lost 15,109, 0 and 570 healthy leases, where plain leases lost none,
and each had freezes of 41 s. The machines used under half of their cores on average.

The runs below used a second set of 13 such machines, with a log of every beacon, report and change of state, `/proc/stat` five times a second, and a real-time thread per core.
These machines were noisier than the first, and their noise changed from run to run, so the freezes of two rows are hardly comparable.

## Causes

| Symptom | Cause | Evidence |
| --- | --- | --- |
| Lost leases | The hypervisor withholds CPU time from one rack's machine, and its servers starve for 0.5 to 5 s. F9 and F13 ignore any one rack, so that its failure is reported, and so the monitors reported those servers. | Single machines had a mean steal time of up to 65%, and about 90% with 100 to 165 runnable threads at false reports. Losses came in bursts of one rack, as on the first machines, whose steal time was not recorded. With the false reports suppressed, three runs lost 0, 83 and 47. |
| Those 83 and 47 | A suspended term needed a member on a starved machine, and F7 waited only 200 ms for it. | The log of each term's end. [Bug 543](../bugs/fixed/bug-543-unreported-lapse-ends-new-terms.md) is a similar cause in the warm-up. |
| Freezes of 41 s | The checker. No VM waits for a volume that a false report has moved, so its next random lookup ended the freeze. | In the second run, all 12 freezes above 3 s had a takeover lag below 0.6 s and no wait. Judged again, the three runs have maxima of 10.1, 1.2 and 2.6 s, and p99s of 9,791, 1,037 and 2,584 ms. |
| A p99 of 10 s | Servers were plain when the rack failed. Most had held down because their monitor was slow, and had then returned to it. | Late replies began over half of one run's 1,424 hold-downs. 26 to 32 of the rack's 80 servers were plain. |
| Up to 2 s from a grant to its VM | The VMs' machines are saturated while 42,000 calls of `WaitForHolder` begin and end. | The VMs on one machine learned within 1.1 s of the fault, and those on the other within up to 2.5 s. Their profile is flat, at about 100 us per call. |
| 229 simulated volumes without a primary | No defect. In `rack-with-generations` at full scale with its own seed, server 661 pauses from 2.71 to 2.86 s. Its primaries drop it, and fail at 3 s with the only current copies (P9). | The scenario's layout has exactly 229 volumes with their primary in that rack and their secondary on that server. The small form with seed 4 shows those states of the copies. |

The first guess was that single cores stall for the whole timeout. The real-time threads showed stalls of about 100 ms instead.

## Which reports to withhold

A failure causes no late beacon, and a pause only one. Nearly every false report followed several in the same rack. The beacons of two runs with 135 suppressed false reports were replayed against these rules.
The last column is the share of instants at which a server of a quiet rack would be reported late if its rack failed.

| Withhold a report after | False reports left | Delayed |
| --- | --- | --- |
| Two late beacons of the owner in 1.5 s | 48 | 1 to 2% |
| The same in 3 s | 23 | 4 to 5% |
| One late beacon of the owner in 3 s | 7 | 10 to 12% |
| Two late beacons or hold-downs in its rack in 1.5 s, without the servers that are silent too | 4 | 4% |
| The same with all servers, each counted once | 4 | 8% |
| The same, each counted up to twice (chosen, together with the second row) | 2 | 8% |
| Three instead of two | 5 | 5 to 6% |

A limit of 3 s on the delay would protect a server from a neighbour that is always late. It was built and removed: servers starved for up to 5 s, and five of them were reported at that limit.
Keeping the terms that no standby takes would not have helped, because the standbys took nearly all, most within 300 ms.

## Results

| Variant | False reports | Healthy leases lost | Terms expired in the warm-up | Hold-downs | Freeze p99 (s) |
| --- | --- | --- | --- | --- | --- |
| Plain leases | | 0 | 0 | | 10.3 |
| `66be09d`, twice, and `671e315` | 75; 50; not logged | 12,768; 17,093; 4,273 | 10,084; 1,989; 12,435 | 1,198 in the second | 8.5 in the third |
| The rack's rule, with the limit | 7; 4; 2 | 11; 244; 0 | 3,532; 2,351; 61 | 569 to 762 | 9.4 to 9.9 |
| Without the limit; owners leave a slow monitor; F7 waits 1 s | 0; 1; 4 | 0; 0; 533 | 0; 16; 433 | 99 to 825 | 2.4; 1.8; 9.4 |
| With the owner's own 3 s | 0 to 3 | 0 in five runs | 660; 17; 0; 0; 525 | 330 to 685 | 2.7; 9.9; 7.8; 10.1; 10.0 |
| F7 waits 500 ms (chosen, `7e62ca1`) | 0 | 0 in five runs | 0 | 60 to 474 | 5.5; 9.4; 9.5; 2.6; 2.5 |
| Only late owners are asked to hold down (`e333f39`, reverted) | 0 to 1 | 0 in five runs | 0 | 38 to 542 | 4.9; 9.9; 7.7; 9.9; 10.2 |

No run had two holders or a stale answer. One run of the fifth row had three handovers later than 1 s, and so had one of the third; one baseline had one. The sixth row is better than the fifth only by chance or quieter machines. F7 was shortened because
a wait of 700 ms or more breaks the second in which a standby must hold if the member has failed.

## What remains

- **The freeze misses its target on these machines.** Where two or three racks starve at once, as when the warm-up adds all standbys, the monitors ask all their owners to hold down, which makes them plain for 16 s or more.
  `e333f39` asks only the late ones. In its runs the failing rack's own machine had over 20% steal time, so they show no gain, and it is unmeasured on a shared host.
- **Reports can wait for seconds.** F13's rule for the whole monitor still withholds those of a dead rack while other racks are late. The rack's rule may make it unnecessary, which only a saturated shared host can show.
- **A server that starves without warning is still reported** ([bug 512](../bugs/open/bug-512-failover-on-saturated-cpus.md)), most often just after it has registered or changed its monitor.
- **A neighbour that is late twice every 1.5 s** makes the servers of its rack with the same monitor fail over as with plain leases.
- None of these changes has been measured with 4,200 processes on one host, or with the agent of [bug 536](../bugs/open/bug-536-saturated-agent-lapses.md).
