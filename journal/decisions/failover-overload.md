# Fast failover under overload

## Problem

The prototype collapsed when 4,200 processes shared 32 cores, and the simulator did not show it. The same happens with a rack failure of 500 servers, 20 acceptors and 250,000 volumes
on 4 CPUs, which plain leases survive on about 2 of them. All runs below are of that scenario, on real processes with the checker on. They used a virtual machine whose other CPUs were
busy with unrelated work, and most had a faster warm-up than the default, so they are noisy. Each row is one run unless it has several figures.

## Cause

A log of every report and every change of state showed the same order in each collapse:

1. A burst of work fills the run queues. Within 300 ms, the share of beacons that leave more than 20 ms late rises from 3% to 46%.
2. The scheduler delays idle processes by 20 to 60 ms, but starves the few that have just computed for more than 350 ms. At each of the first 20 false reports, only 1 to 6 of the monitor's 18 to 31 owners were overdue,
   so F9's threshold of one half never applied. The owners' own hold-downs began 1 to 2 s later.
3. Each false report ends 500 terms. Their takeovers, and the lookups for them, starve the next processes. New terms are short, and the fleet does not recover while the load lasts.

The first guesses were the fallbacks' heartbeats and the reports' datagrams. They add load, but the false reports come first.

## Options

| Variant | Healthy leases lost | Leases held at the worst time of the warm-up, of 250,000 |
| --- | --- | --- |
| Plain leases | 0 in five runs | All |
| Owners hold down after four incidents of their own; monitors follow the deregistrations | 40,219; 59,156; 38,572 | 174,032; 168,655; 195,915 |
| Beacons carry a flag for lateness, and the monitor withholds reports while a quarter have it | 3,830 | All |
| After 1 s of that, the monitor also asks its owners to hold down, at their next tick | 858 | All |
| Terms survive a lapse during a move; plain owners are not reported | 2,089; 628 | All |
| A monitor remembers an owner for its whole hold-down; an owner also follows its own lateness (chosen) | 0; 255; 13, each beside a plain run | All, as sampled every 5 s  |

In the run that lost 2,089, monitors had forgotten the owners in long hold-downs. With 2 to 4 owners left they saw no common cause, and reported those. The 628 were almost all new terms, in a run whose
lookups were congested throughout while nearly every owner was plain.

The gaps between beacons could not replace the flag. Gaps above 200 ms were too rare before the first false report, and 5% loss alone gives gaps of 140 ms at most owners.
A queue in the network has the same effect as a lack of CPU time, so a beacon whose transit time has risen by 60 ms counts as late too. In a simulation in which 2,400 lookup clients fill every rack's queue, that and
lower thresholds for small monitors took the losses from 776 and 2,169 to 0 or 1 in four seeds. The monitor's own stall must not count: when it did, a pause of 150 ms delayed its reports by 1.5 s.

**The price** is speed when the takeover itself saturates a shared host. With 200 servers on 4 CPUs, the first reports made beacons late, and 3 of 20 failed servers waited 1.5 s for theirs. Beginning the hold-down 100 ms
later would avoid that, but the first false report followed the first widespread lateness by only about 200 ms. One pod on 32 cores was not affected: its freeze p99 was 909 and 964 ms.

**What remains:** the last two of those runs also had 1,498 and 548 late grants, where plain leases had none. A single process that is starved for 350 ms while its monitor's other owners are on time is indistinguishable from a hung one. In the warm-up of one full-scale run on 32 cores, before the last row's changes, 7 of 4,000 servers
lost their leases to early expiries. The measured part of that run lost none, and its freeze was that of plain leases. Two servers lost theirs in the warm-up of the chosen variant's
second run. That run's losses during the takeover followed no false report. [Bug 512](../bugs/open/bug-512-failover-on-saturated-cpus.md) has both causes.

At full scale on a quiet 32-core machine, three runs at `9e92188` lost 0, 33 and 0 healthy leases, with a freeze p99 of 9.0, 4.3 and 1.5 s. Plain leases at `4ef5e91`, run alternately, lost none and had 9.8 to 9.9 s.

## F12 against F13

Revocation restores fast failover 1 s after a fallback, but costs a round of heartbeats, and exposes the owner again. In a simulated pod of 80 servers, 5% of the hosts paused for up to 290 ms every 5 s, and 40 servers hung one after another for 1.5 s.
The table counts the volumes that moved in that time, in three seeds together.

| Variant | 0.5% loss | 5% loss | Servers' datagrams per second, 0.5% loss |
| --- | --- | --- | --- |
| A fallback is revoked, and only overload causes a hold-down (chosen) | 11,371 | 11,365 | 2,739 to 2,799 |
| A fallback is never revoked | 10,898 | 10,820 | 2,736 to 2,789 |
| Every fallback is a hold-down | 10,646 | 10,361 | 2,693 to 2,747 |

Without revocation, 4 to 9% of the failovers are slow, which puts the p99 at 10 s, and it saves at most 2% of the datagrams. No variant lost a lease. The two rules do not conflict once the monitor tells an overload from a single owner's incident.
At first each late reply was an incident, so one pause of a monitor put its owners into a hold-down; now the symptoms of 400 ms count once.

[A later decision](failover-starved-racks.md) adds the rules for one overloaded rack and for a slow monitor, and [another](failover-adaptive-timeout.md) replaces these hold-downs.

## Steady cost

Cores of 250 servers with 40 volumes each and 20 acceptors, side by side on 4 CPUs each, one run per row:

| Variant | Acceptors | Servers |
| --- | --- | --- |
| Plain leases | 0.28 | 0.37 |
| Beacons at any phase | 0.60 | 0.87 |
| Without the event loop's starvation timers | 0.57 | 0.85 |
| The same, with a monitor's beacons aligned to its clock | 0.38 | 0.83 |

Alignment removes two thirds of the acceptors' extra cost, and is kept. The starvation timers stay on: they cost little, also when compared with no timers at all (0.227 and 0.251 against 0.228 and 0.250 cores for 80 servers), and a daemon with many busy goroutines needs them to send its beacons in time.
A server pays about 185 us per beacon, for two wake-ups; its profile has no function of the engine above 1%. Reading a reply only at the next beacon would save one wake-up, but would shorten every deadline by 100 ms, so that
a pause of 300 ms suspends all terms. It was not built. With 500 volumes per server and a rack failure, 200 servers on 4 CPUs used 1.01 cores against 0.65 with plain leases: a ratio of **1.55**, where the target is 1.5.
At full scale, acceptors and servers used 17.8 to 19.8 cores against 9.9 to 10.3 for plain leases at `4ef5e91`: a ratio of **1.7 to 2.0**, nearly all of it from the servers.
