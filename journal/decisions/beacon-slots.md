# Beacon slots

## Problem

`volease-fast` in the peer comparison often failed over no faster than plain leases. The first explanation was that the servers still held down after the load of the start.
But 800 servers on 2 CPUs had a median freeze of 8.9 s while only 4 of them were degraded, and used a quarter of those CPUs.

A monitor aligned the beacons of all its owners to one instant, to share its wake-up. The comparison has five monitors on one clock, so all its servers woke together.
A beacon costs such a server about 70 us, so 3,960 of them need 35 ms of 8 CPUs, and a beacon is late after 20 ms. F13 then withheld the reports, or asked for hold-downs, on mostly idle CPUs.

## Change

A monitor with more than 100 owners spreads them over 2 to 16 slots. Only the phase in its reply changes, so the owners need no change. It scans once per slot, or its own stall would make the later slots' beacons late.

A monitor of the reference fleet has about 80 owners, and keeps one slot. The phase of the first slot is unchanged, so that the simulations with such monitors are too. Monitors on one clock therefore still share their slots.

## Results

Freeze p99 in ms, with 8 CPUs for the clients and 8 for the cluster. Two cases ran at a time, on the two halves of a machine with 32 cores. No run lost a healthy lease.

| Servers | Before (`40861a1c`) | With slots (`b2a2c3b8`) | `etcd-1s` | Ratio |
| --- | --- | --- | --- | --- |
| 400 | | 451; 463; 506 | 1,104; 1,440; 1,402 | 0.41; 0.32; 0.36 |
| 2,000 | 2,066; 9,983 | 637; 565; 578; 565 | 1,495; 1,475; 1,777; 1,311 | 0.43; 0.38; 0.33; 0.43 |
| 3,960 | Stopped after 130 s | 813; 782; 768; 783 | 2,253; 2,026; 1,846; 2,060 | 0.36; 0.39; 0.42; 0.38 |

In the stopped run, 937 servers were still degraded after the first wait of a minute. The host withheld 62 CPU seconds from it and from the run of 9,983 ms, and at most 3.4 from each round of the others.
With slots, no server was degraded before the fault, so no run waited. The 800 servers on 2 CPUs of a busy machine had 9,944 ms before and 2,437 ms after, and their waits fell from 41 to 12 s.

## What remains

The target of a third is missed in 9 of 11 pairs. The last report comes about 450 ms after the fault, which is already a third of 1,350 ms, so the smaller fleets can meet it only when etcd is slow.

With 3,960 servers, the first grant came after 361 to 372 ms, 99% after 630 to 707 ms, and the lookups took a further 75 to 153 ms. With 24 CPUs for the clients, 99% were granted after 596 ms, but the freeze p99 was 832 ms.
So the next limit is probably the one client that makes all 40,000 lookups. etcd's lookups added 125 to 175 ms.

## The full fleet on 32 cores

`fast-rack-power-loss.yaml` ran at full scale for 30 s, with the fault at 16 s and 6,000 VM lookups a second. Its hosts have clocks of their own, and few of its monitors have over 100 owners, so these results owe little to the slots.

| Seed | Healthy leases lost | Freeze p99 (ms) | Suspensions | Cores of acceptors and servers | The same with plain leases | CPU seconds that the host withheld |
| --- | --- | --- | --- | --- | --- | --- |
| 7001 | 0 | 2,197 | 18,502 | 3.9 and 12.5 | 2.6 and 7.3 | 67 |
| 7002 | 0 | 1,887 | 6,512 | 3.9 and 12.8 | | 138 |
| 7003 | 0 | 1,885 | 6,451 | 3.8 and 12.4 | | 23 |
| 7004 | 0 | 1,155 | 0 | 3.7 and 13.1 | 2.4 and 6.6 | 2 |
| 7005 | 0 | 1,244 | 1,686 | 3.7 and 12.7 | | 1 |

These are all the runs of that commit. The causes of [bug 512](../bugs/open/bug-512-failover-on-saturated-cpus.md) remain, and four runs suspended terms, so another run can still lose a lease.
