# A packet rate limit in the simulator

## Problem

On real machines, one per rack, a rack's drain made healthy leases expire on the other racks. The simulator passed the same file, because its only limits
were per process and sat behind the priority queues.

## The model

`topology.bottleneck` is one FIFO per rack or host for both directions. A rack lies in one shard, so its queue needs no lock and the history stays
independent of the cores. An outbound datagram enters the queue in an event of its own, at its departure: a starved sender would otherwise
reserve the queue far ahead. The limit starts at time 0, because the warm-up acquires every lease in 1.5 s.

## Calibration

15 virtual machines with MTU 1500: one for the clock, ten of 4 cores for the racks, four of 2 cores for VMs. Their traffic passes through user-space
tunnels on their own cores, and speeds vary between clusters. Rates count datagrams in both directions.

| Load | Datagrams a second per rack machine |
| --- | --- |
| Echoes of 200 bytes from one process | 120,000 without loss; 200,000 to 250,000 at saturation, with round trips of up to 1.6 s (p99) |
| The fleet in steady state | 5,000 to 7,000 |
| The 3 s of a rack's takeover | 55,000 to 73,000 |
| A drain | 60,000 to 125,000, with up to 3.4 cores busy |

The guess had been 20,000. With it, the simulated power loss cost 338,529 leases, where the real one cost none. The echo rate is no guide either:
82 processes and their protocol work share the cores with the tunnel. So the parameters were fitted to the outcomes. All rows are the engine of `27295ca`, with seed 61
unless stated. Simulated runs other than the first end 15 s (drain) or 19 s after the event.

| Random cells | Power loss: lag p50, p99 (ms) | Drain: handover p50, p99 (s) | Drain: late grants, leases lost |
| --- | --- | --- | --- |
| **Real** | 247, 605 | 4.9, 11.0 | 20,399, 129 |
| **Real**, seed 62 | 235, 3,232 (a) | 14.9, 29.5 | 136,638, 102,182 |
| **Real**, seed 63 | 372, 1,145 | 3.4, 6.7 | 8,109, 1 |
| 20,000 a second, queue of 100 ms | collapse | collapse | 155,570, 264,032 |
| 40,000, 100 ms | 2,311, 9,754 | unfinished | 28,133, 304 |
| 60,000, 100 ms | 459, 741 | 3.4, 7.7 | 6,194, 202 |
| **60,000, 200 ms** | | 4.8, 9.7 | 17,314, 794 |
| 60,000, 500 ms | 459, 741 | 9.1, 14.6 | 41,018, 1,034 |
| 80,000, 1,000 ms | 230, 308 | collapse | 128,551, 360,355 |

[Cells by pair of racks](rack-pair-cells.md) change the load, and the same parameters still agree. This is also what those cells gain by themselves:

| Cells by pair of racks | Power loss: lag p50, p99 (ms) | Drain: handover p50, p99 (s) | Drain: late grants, leases lost |
| --- | --- | --- | --- |
| **Real** | 212, 3,211 (a) | 0.8, 2.3 | 0, 0 |
| **60,000, 200 ms** | 224, 303 | 1.3, 2.2 | 0, 0 |

(a) 488 and 258 ms without the leases of two killed servers whose renewal was due just before the power loss. Their lag was one renewal interval longer, most likely because
the acceptors had accepted a renewal that the holder never recorded.

The model has the typical collapse but not its spread: seed 62 also loses 794 leases in it. A queue of 1 s gives the loss of a whole pod. It has no cost per byte, so
it favours an engine with few, full datagrams. Calibrate again before trusting its figures for one.

## The acceptance set

`scenarios/acceptance/` was fixed before the second engine was written. Racks of 16 servers get a fifth of the rate. The roofline in each file
assumes 53 bytes per member for an election, 28 more for a release, 1,100 useful bytes per datagram, and three datagrams per (standby, acceptor) pair.
This is the engine of `27295ca`, with each file's own seed:

| Scenario | Leases lost | Late grants | Late handovers | p99 (ms) |
| --- | --- | --- | --- | --- |
| `rack-power-loss` | 0 | 0 | 8 | lag 347 |
| `rack-power-loss-random-cells` | 0 | 0 | 12 | lag 778 |
| `rack-drain` | 0 | 0 | 31,460 | handover 3,140 |
| `pod-partition` | 0 | 0 | 1 | lag 686 |
| `flapping-rack-fail-back` | 0 | 563 | 8,130 | handover 5,651 |
| `drain-large-servers` | 0 | 0 | 536 | handover 1,014 |
| `handovers-duplicated-reordered` | 0 | 0 | 0 | handover 147 |
| `fleet-reelection` | 0 | 90,118 | 0 | 63,599 volumes never recover |
| `fleet-reelection-low-bandwidth` | 0 | 4,231 | 5 | lag 9,907 |
| `fleet-reelection-lookup-surge` | 4 | 64,700 | 7 | 54,027 never recover |
| `slow-minority` | 0 | 144 | 3,779 | lag 1,985, handover 5,465 |
| `takeover-2-candidates` | 0 | 0 | 0 | lag 724 |
| `takeover-8-candidates` | 1 | 9,167 | 50 | 8,831 never recover |
| `overload-lookups` | 48,001 | 48,000 | 0 | no recovery |
| `overload-handovers` | 9,000 | not checked | not checked | no grant from the start of the load on |

A takeover in `rack-failure.yaml` costs that engine 48.9 datagrams with random cells, and 36.2 with cells by pair of racks.
