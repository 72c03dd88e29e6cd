# Why a starved host attracts more traffic

## Question

In [the full fleet](where-the-time-goes.md#a-starved-machine-does-not-recover), a machine with much steal time went from 5,400 to 25,000 datagrams a second, and lost 58,405 leases.
Which datagrams are those, and which rule removes them? The loop is now known. **No rule has been adopted.**

## Method

Commit `475ec842` has the counters, the variants and `bench/starve/starve.py`. That runs the pod of `scenarios/machines/fast-rack-power-loss.yaml` without its fault, as real processes on 16 cores:
800 servers, 400,000 volumes, a watch at every standby, and 12,000 VM lookups a second. Every sixth host, with 133 servers and three acceptors, is confined to one CPU from 7 s on.
A real-time process takes a share of that CPU in every 20 ms, like steal time. In runs with a *trigger*, the hosts have only 0.15 cores for the first 3 s.

Each datagram counts under the kind of its first entry. Rates are thousands a second, from 19 to 28 s. "In" is what the starved hosts are sent, and "others" is what the remaining hosts send.
The relay is on a healthy host unless a row says otherwise. Rows with † are from a second machine, on which the same work took about two thirds of the CPU time.
Those with ‡ ran while the hypervisor withheld a further 4 to 18% of all cores, so they compare only with each other.

## The loop

1. A holder's heartbeat misses its relay's round, which waits 250 ms to 1 s. The report names it as absent, or comes too late.
2. Every watcher of its volumes asks it directly (`watchTable.handleAbsent`, `subscriptionSet.queryOverdueTerms`). Its 500 volumes have standbys on an estimated 370 servers, so **370 datagrams replace one**.
3. It answers late or not at all, so each watcher also asks the cell, and repeats both in every pass of 3 s. N5 does not stop that, because a starved holder still renews its records (`resolver.addCandidate`).
4. The event loop serves renewals first, but only inside one process. All 133 are now always runnable, so each waits for the others' lookups, and misses the next round too.

133 holders times 370 watchers in 3 s predict 16,000 datagrams a second. The credit of a watcher does not limit them, because its own share is only about 20 a second.

| Datagrams to the starved hosts, with plain leases on 0.5 cores | Healthy | After the trigger |
| --- | --- | --- |
| **Confirmations for watches** | 0.0 | **16.0** |
| Locates | 2.6 | 5.2 |
| Confirmations for calls | 2.1 | 2.4 |
| Heartbeats and replies to group renewals | 1.3 | 1.3 |
| All | 9.6 | 28.0 |
| All that the other hosts send | 36.1 | 87.2 |

A starved relay adds a second loop. All watchers of the pod then ask all their holders, which added 34,000 confirmations a second among the healthy hosts, and tripled their traffic.
They fell to 6,000 in the next 9 s. Healthy hosts also left a healthy relay in some runs, which was not traced.

## What sustains it

Where a cell has several values, they are separate runs, in the same order in each column.

| Leases, cores | Case | In | Others | Healthy leases lost |
| --- | --- | --- | --- | --- |
| Plain, 0.5 | No trigger | 5.5 | 37 | 0 |
| | **Trigger** | 28.0; 18.2; 14.8; 17.6; 18.8† | 87; 75; 66; 73; 63† | 5,966; 6; 2; 4; 2† |
| | Trigger, no watches | 6.7; 6.4; 5.2 | 34; 35; 36 | 1; 0; 0 |
| Plain, 0.4† | No trigger, and trigger | 7.7; 7.4 | 35; 41 | 0; 4 |
| Plain, 0.9 | Trigger | 12.3, falling | 47 | 4 |
| Plain, 0.25 | Trigger | 22.3 | 136 | 61,978 |
| Fast, 0.8 | No trigger | 9.2 | 50 | 0 |
| Fast, 0.55‡ | **No trigger** | 16.9; 24.9 | 101; 99 | 63,228; 55,979 |
| | No trigger, no watches | 9.9; 10.7 | 83; 75 | 60,315; 39,298 |
| | No trigger, no VMs | 3.5 | 22 | 0 |
| Fast, 0.5† | **No trigger** | 34.2; 9.1; 8.9 | 126; 50; 50 | 43,052; 0; 0 |
| | No trigger, no watches | 8.7; 9.2 | 48; 48 | 0; 0 |
| | No trigger, no VMs | 3.4 | 22 | 0 |
| Fast, 0.5 | Trigger | 12.5 | 99 | 67,280 |
| | Trigger, no VMs | 18.0 | 66 | 64,141 |
| | Trigger, no watches | 8.8 | 65 | 64,561 |
| Fast, 1.8 on two CPUs | Trigger, and the same with a starved relay | 17.0; 10.3 | 63; 55 | 56,656; 51,321 |

With plain leases the failure is metastable: 0.5 cores carry the load, but after 3 s of starvation the same 0.5 cores did not recover within 18 s. Without watches they did.
One run on 0.4 cores also recovered, so the outcome depends on how many holders miss the first rounds.

With fast failover, a collapse can begin without a trigger, as in the full fleet, once the VMs' lookups have used up the slack. Watches cause most of its extra traffic to the starved hosts,
but **not the loss of leases**, which was similar without them. That is probably [bug 512](../bugs/open/bug-512-failover-on-saturated-cpus.md), with the renewals and elections that follow each lapse. A rule for watches alone would thus not have saved the full fleet's leases.

## What was tried

The runs have plain leases, 0.5 cores and the trigger, unless a row says otherwise. The letters are values of the script's `variant`.

| Rule | In | Healthy leases lost | Verdict |
| --- | --- | --- | --- |
| None | 28.0; 18.2; 14.8; 17.6; 18.8† | 5,966; 6; 2; 4; 2† | |
| `a`: a watcher never asks the holder of a relayed term | 6.2; 6.2; 7.3† | 1; 0; 3† | It proves the cause, but nothing replaces a failed relay. 13 tests of `test/lookup` fail. |
| `b`: it does not for 20 round trips after a late answer | 27.2; 26.1† | 2,713; 10,015† | No gain, probably because most questions get no answer in time. |
| `g`: a holder whose timers are late answers one such datagram per iteration | 41.5† | 322† | Worse. Watchers retransmit what it drops. |
| `y`: a node whose timers are late yields, as in a lease backlog (on 0.4 cores) | 16.8† | 7† | No gain. Most questions come from healthy hosts. |
| `gy` | 16.3† | 2† | No recovery. |
| `c`: a watcher asks for 0.8 s, and then not for 10 s unless an answer is timely | 7.8; 12.1‡; 11.7‡ | 1; 25,981‡; 23,099‡ | One of three runs recovers, and three tests fail. The ‡ runs have no baseline. |
| `c` with fast failover and no trigger, on 0.55‡ and 0.5† cores | 20.4‡; 18.5‡; 8.3†; 8.7† | 40,247‡; 54,842‡; 0†; 611† | No clear gain. |
| `cw`: the same as `c`, but it asks for 2.8 s | 16.1‡; 15.5‡; 18.2‡; 7.5† | 2,193‡; 100‡; 3,072‡; 1† | One of four runs recovers, and one test still fails. |
| `cy`, beside the second to fourth run without a rule | 4.9; 7.4; 10.0 | 0; 0; 0 | Two of three runs recover. The same tests fail. |

Only the rules at the watchers reduced the load, and `c` not reliably. A watcher cannot tell a starved holder from one that returns from a short pause or partition, and must find the second at once.
`TestWatchFindsHolderThatReturnsFromShortPartition`, `TestQueryAfterMissingReportHasWholeTimeout` and `TestQueryAfterLongPauseOfWatcherHasWholeTimeout` fail with `c`.

The relay can tell them apart, because it gets the starved holder's heartbeat after the round. The next thing to try is a report that names such holders as late, so that their watchers wait for the next round.
It would change the report's format, and those watches would say "unknown" meanwhile.

## Limits

The full fleet itself was not traced, so its loop is inferred from the same symptoms. Its sockets dropped up to 21,000 datagrams a second, and these at most 5,600. Most cases ran once, and for only 18 s after the trigger.
The benchmark gives acceptors a higher priority than servers, so the acceptors' lookups took up to half of the starved CPU.
