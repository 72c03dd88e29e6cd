# Measurements until `86d235e`

This is the full record behind [docs/performance.md](../../docs/performance.md), with the commit of each figure and the results of earlier
versions. It is not updated. Later runs of fast failover are in [the check on separate machines](fast-failover-on-machines.md).

A volume's *freeze* lasts from its primary's failure until a VM learns of the next one. *Takeover lag* is the part from the old
holder's deadline to the next grant; its floor is the drift margin, 198 ms. Leases last 10 s unless stated. Authentication and the checker
are on, and a range covers three runs. No run had two holders, a stale answer or a token out of order. Missed targets are **bold**.
The previous release is `27295ca`, and the `baseline` is `23044ea`.

**The figures do not include the fixes after `9430f74`**, except the row that names `2c33995`. The other commits on this page were squashed into
`9430f74`, and are not in the repository. A figure without a commit is from that development too; its exact commit was not recorded.

## Real machines

These are the scenarios in `scenarios/machines/`, run as [multi-machine.md](../../docs/guides/benchmarks.md) describes, with injected faults. The machines are virtual, with
a 1,500-byte MTU and a round trip of 2 to 4 ms. Each packet costs them about 100 us in a user-space tunnel, and their speed varies by a factor of 2.
The full fleet has 4,000 server processes, 100 acceptors, 2 million volumes with a watching standby each, and 60,000 VM lookups a second.

| Full fleet, `outage-series`, one run each | 71 machines | 201 machines | 1,000 machines | Previous release |
| --- | --- | --- | --- | --- |
| Cores: with an acceptor; with servers only | 4, a rack each | 3; 2 | 2; 1 (100 have 3) | |
| Commit | `f8bda4a` | `25f9703` | `b2592da` | |
| Target for lag p99 | 350 ms | | 275 ms | |
| Rack loses power: lag p50, p99 (ms) | 251, 317 | 235, 291 | 245, **316** | p99 685 on 1,000 |
| Rack cut off | 244, 344 | 235, 281 | 233, 267 | p99 1,700 on 1,000; 4,660 on 71 |
| Pod cut off | 231, **3,206** (a) | 244, 329 | 264, **3,214** (a) | p99 3,461 on 1,000 |
| Rack drained: handover p99, maximum (ms) | 803, 1,075 | 342, 449 | 691, 1,038 | |
| Handovers later than P5's second, of 40,000 | **72** | 0 | **17** | |
| Healthy leases lost | 0 | 0 | 0 | 28,454 in a drain on 71 |
| Steady handover p99 (ms) | 14 | 15 | 15 | 16 on 1,000 |
| Freeze p50 (s) | 8.7 | 8.7 | 8.7 | 8.9 on 1,000 |
| Mean cores of acceptors, servers | 5.4, 15.2 | 5.8, 15.7 | 5.8, 18.2 | |
| Unknown lookups; the target is 0.1% | **0.54%** | **0.37%** | **0.24%** | 0.7% on 1,000 |

(a) The p90 is 266 and 321 ms. A lag of 3.2 s is that of holders that fail [between a heartbeat and its replies](../../docs/design/timing.md). It adds nothing to the longest freeze.

| 1,000 machines, one run each | Result |
| --- | --- |
| `rolling-restart` of 200 acceptors | Passed. 133,006 handovers, p99 170 ms. |
| `retry-storm`: 103 million lookups, 5% loss, 91,432 takeovers | Passed. Half of the answers were "unknown". |
| `short-leases`, cut to 190 s, with 3 cores per acceptor's machine | **Failed**: 75,193 leases lost, 85% of them in one pod, 48,483 late grants and 15 late handovers. Freeze p50 was **1.55 s**, against a target of 1.2 s at p99. P6 is not judged for 67,197 volumes. |

With 1 s leases, the fleet **collapsed** on 71 and 201 machines; see [Sizing](#sizing).

| One pod on 15 machines, `ab996c1` | volease | Previous release | Target |
| --- | --- | --- | --- |
| `rack-power-loss`: lag p99 | 318-334 ms | 605-3,232 ms | 350 ms |
| `rack-drain`: handover p99 | 827-937 ms; **22 and 70 late** in two runs, at most 1.12 s | 6.7-29.5 s | All within 1 s |
| Leases lost | 0 | Up to 102,182 | 0 |

## One machine

`volease-bench run scenarios/NAME.yaml` starts 320 servers and 14 acceptors with 160,000 volumes, or the full fleet with `--full-scale`.
The first three rows are of `2d95069`. They ran side by side on an otherwise idle 32-core machine, alternating with the previous release.

| Scenario | Cores | Result | Target |
| --- | --- | --- | --- |
| `rack-failure` | 4 | Lag p99 340-383 ms; the previous release has 837-945 | 400 ms |
| | 8 | Lag p99 **261-271 ms**; the previous release has 255-596 | 250 ms |
| `rolling-restart` | 8 | **3 leases lost** in one run, when all nodes restart; **0.39-0.69%** unknown. The previous release fails all three, with 2.3-3.7%. | None; 0.1% |
| `retry-storm` (`ab996c1`, three runs at once) | 8 | Passes. Lookups need **7 to 10 s** to recover after the surge, so **20-32%** of those outside it are unknown. | 0.1% |
| `rack-failure --full-scale` (`187370d`, two runs) | 32 | Lag p99 **273-299 ms** on **14.2-15.2 cores**; the previous release has 245 ms on 13.7 | 225 ms on 7 |
| `steady --full-scale` with `vm_per_s: 0` | 32 | **4.6-5.0 cores**; the previous release has 3.9-4.2 | 2 |

`steady`, `rack-failure`, `retry-storm` and `rolling-restart` also ran together on 32 cores, six times (`2d95069`, `e25f34c`). All passed in three runs, in which lookups
recovered from the surge in 2 s. In the other three the host withheld 40 to 60% of the CPU time, and **up to 434 leases were lost**.

A datagram costs 5.5 us with warm caches, so the steady fleet's 105,000 a second need 0.6 cores. The rest is waking processes, at about 100 us each.
Where packets are cheap, the lag is above the previous release's, because a rack's leases [expire in 10 bursts](../../docs/design/timing.md).

## Fast failover

These figures have the default failover timeout of 450 ms. Each is one run unless stated, with a seed that was not used in development. A freeze lasts from the fault until a
VM's `WaitForHolder` returns. No run had two holders or a stale answer.

The simulated rows are `volease-bench run scenarios/failover/NAME.yaml --mode sim --full-scale`: 4,000 servers and 2 million volumes with uneven load,
0.5% loss, and [short pauses](../../docs/guides/benchmarks.md). None had a violation or lost a healthy lease. The figures per fault come from the terms of one run.

| Simulated | Takeovers | Freeze p50, p99, maximum (ms) | Target | Commit |
| --- | --- | --- | --- | --- |
| `server`: power loss | 2,177 | 410, 488, 576 | p99 600 | `efb0b98` |
| A hang | 1,158 | 422, 482, 518 | | |
| A partition | 1,482 | 420, 468, 496 | | |
| A server that only transmits | 2,448 | 505, 555, 648 | | |
| `rack`: power loss | 51,368 | 549, 661, 800 | p99 1,000, maximum 2,000 | `efb0b98` |
| A hang | 42,006 | 557, 755, 895 | | |
| A partition | 45,410 | 557, 735, 840 | | |
| A rack that only transmits | 43,534 | 677, 827, **2,508** | | |
| `rack-with-generations`: 800 servers with 2,000 primaries each | 161,977 | 875, 981, 1,200 | p99 1,000 | `705e116` |
| `rack-per-pod` | 189,951 | 561, 651, 848 | p99 2,000 | `d613b33` |
| `server`, all four faults | 6,511 | 479, 574, 811 | p99 600 | `96d4729` |
| `rack`, all four faults | 181,371 | 569, 835, 1,416 | p99 1,000, maximum 2,000 | `96d4729` |
| `rack-with-generations` | 146,577 | 591, 894, 965 | p99 1,000 | `96d4729` |
| `rack-per-pod` | 195,532 | 560, 665, 922 | p99 2,000 | `96d4729` |

At `96d4729`, 4 of 9,124 random schedules with `--failover` (from seed 7,700,000) and 3 of 10,000 with `--generations` (from 7,800,000) broke P4, P5 or P7, and none broke safety.
Each of the seven fails in the same way at `40861a1`.

| Simulated | Result | Commit |
| --- | --- | --- |
| `short-faults` | No term ended. 9,882 suspensions lasted at most 73 ms. | `705e116` |
| `acceptor-faults` | No term ended. **The stall of 4 s suspended 60% of the volumes for 3.6 s**, which plain leases would have served. | `705e116` |
| `long-faults`, one pod of 800 servers | After each fault, at most 4 of 400,000 volumes had no primary 250 ms later, and all had one within 1 s. | `d613b33` |

| Real processes | Takeovers | Freeze p50, p99, maximum (ms) | Target | Commit |
| --- | --- | --- | --- | --- |
| `server` without `--full-scale`: 80 servers on 4 cores, all four faults | 1,585 | 414, 554, 589 | p99 600 | `d613b33` |
| `short-faults`, the same size | 0 | No term ended or was suspended. | | `d613b33` |
| A rack of one pod of 800 servers loses power, on 32 shared cores; two runs | 40,619; 42,603 | 728, 909, 914; 827, 964, 972 | p99 1,000 | `efb0b98` |

The rack of that row and of the next table is that of `scenarios/machines/fast-rack-power-loss.yaml`, in a run of 30 s in which it fails at 16 s for good. The full fleet has 4,200 processes
and 6,000 VM lookups a second. It ran on one otherwise idle machine with 32 cores, alternating with plain leases, with seeds 2001 to 2003.

| Full fleet, real processes, three runs | Fast failover (`9e92188`) | Plain leases (`4ef5e91`) | Target |
| --- | --- | --- | --- |
| Freeze p99 (ms) | **8,986; 4,308; 1,461** | 9,788; 9,906; 9,918 | 1,000, unless the CPUs are saturated |
| Healthy leases lost | 0; **33**; 0 | 0 | 0 |
| Handovers later than P5's second | 0; **2; 1** | | 0 |
| Cores of acceptors and servers | **17.8; 19.2; 19.8** | 10.3; 9.9; 9.9 | 1.5 times plain |

A beacon costs a server process about 170 us, mostly for waking up. That saturates the machine, so servers [hold down](../../docs/design/failover.md) and then fail over as with plain leases.
With other load on the same machine, the freeze p99 was 9.9 s, and **7 servers lost 4,687 healthy leases during the warm-up** (`705e116`).

One pod also ran `scenarios/machines/fast-rack-power-loss.yaml` on [13 machines](../../docs/guides/benchmarks.md): one with 4 cores per rack, two for the VMs, and one for the reference clock (`671e315`).
They were virtual, with an MTU of 1,500 bytes, a round trip of about 2 ms, and tunnels on their own cores. The rack is off from 8 to 30 s of 50.

| One pod on 13 machines | Fast failover, seeds 3001 to 3003 | Plain leases, seed 3001 |
| --- | --- | --- |
| Freeze p50 (ms) | 755; 763; 760 | 8,650 |
| Freeze p99 (ms) | **10,729; 1,037; 2,586** | 9,877 |
| Longest freeze (s) | **41.9; 41.6; 41.3** | 9.9 |
| Healthy leases lost; all expired terms | **15,109**, 0, **570**; 29,723, 4,741, 570 | 0; 0 |
| Cores of acceptors and servers | 5.8; 5.1; 5.0 | 3.9 |

The longest freezes and the p99s are a checker's error, and [were corrected](fast-failover-on-machines.md#correction): no VM waited for a volume that a false report had moved, so only a random lookup ended its freeze.
No terms overlapped. The second run's lookups of 4,661 volumes could not be judged.

| `volease-peers measure CASE --divide N`: 4 CPUs for the clients and 4 for the cluster, on a shared machine (`d613b33`) | `volease-fast`: freeze p99 (ms) | `etcd-1s` | Target |
| --- | --- | --- | --- |
| 400 servers in one process | **481** | 1,369 | A third of etcd |
| 2,000 servers | **9,759** | 2,326 | |

With 2,000 servers, 864 were still in a hold-down or a fallback when the fault began, two minutes after the `acquire` phase.

## Beside etcd and Redlock

One client process simulates 3,960 servers with 2 million volumes on 8 CPUs of an idle 32-vCPU AMD EPYC machine, and the cluster has 8 others (`7b7d67a`).
Two cases ran at a time, and volease alternated with the previous release. The other three columns are from other machines of that type, where Redlock and the `baseline` ran alone.
volease has 5 acceptors, and etcd `GOMAXPROCS=4`. No lease was lost. [peers/README.md](../../peers/README.md) defines the cases, and
[journal/decisions/engine-cpu.md](../decisions/engine-cpu.md) has the rooflines and profiles.

```sh
make -C peers build && export PATH=$PWD/peers/bin:$PATH
taskset -c 8-15 volease-peers measure CASE --server-cpus 0-7 --max-servers 3960
```

| Measure | Target | volease | Previous release | `baseline` | etcd | Redlock |
| --- | --- | --- | --- | --- | --- | --- |
| Takeover lag p99, 40,000 volumes (ms) | **250**; half of etcd | 280-295 | 236-242 | 741, 3,295, 3,381 | 820-1,281 | |
| Freeze p99, 1 s leases (s) | **1.2** | 1.139-1.204 | 1.08-1.13 | | 1.94-2.09 | |
| Cores to hold, just after loading | **Half of etcd** | 0.72-0.80 | 0.36-0.50 | 5.1-5.7 | 0.19-0.21 | 8.2-9.3 (b) |
| The same, settled, with standbys | | 0.38-0.43 | 0.36-0.45 | | | |
| With a process per server, just after loading | **Half of etcd** | 1.01-1.18 | 0.54-0.57 | | 0.99-1.04 | |
| The same, settled, with standbys | **Half of etcd** | 0.73-0.81 | 0.69-0.80 | | Unchanged (c) | |
| Acquisitions per core-second (thousands) | **3 times Redlock** | 33-39 | 49-84 | 16-19 | 11-15 | 75-80 |
| Lookups per core-second (thousands) | **10 times etcd** | 16-26 | 25-34 | 2.8-3.3 | 5.9-7.4 | |
| Lookup p99 at 60,000/s, no standbys (ms) | **2** | 3.6-4.8 | 2.9-6.0 | 2,400-2,800 | 13, 14, 775 | |
| The same with a standby on every volume | **2** | 3.4-4.8 | 3.2-13.4 | | | |
| One hot volume at 200,000/s: p99 (ms) | | 1.3-1.9 | 0.9-1.2 | 3.7-6.1 | | |
| Handover p99 (ms) | **5** | 3.8-5.3 | 1.6-2.4 | 8.1-8.8 | 2.8-3.0 | |
| Draining a server, worst of five (ms) | 50 | 24-31 | 30-47 | 153-182 | 15-36 | |
| Bytes per lease: cluster; clients | | 298; 757 | 195; 1,290 | 352; 1,420 | 3,400; 280 | 456; 186 |
| The same with a standby | **300; 500** | 442; 1,270 | 200; 3,740 | | | |
| The same with a process per server | | 442; 2,500 | 198; 5,900 | | 3,700; 1,630 (d) | |

(b) Scaled from 500,000 volumes. (c) At a tenth of the fleet. (d) Without standbys.

## In the simulator

The 45 files in `scenarios/` and `scenarios/acceptance/`, without `large-fleet`, ran with seeds 901 to 903 (`2d95069`). These failed:

| Scenario | Result |
| --- | --- |
| `narrow-lookups`, a lookup surge with hosts at 1 Mbit/s | Since `2c33995`: **40 leases lost** with one seed, beside a relay on such a link, and a late handover. |
| `fleet-reelection-low-bandwidth` | **One late handover** with two seeds |

[Larger samples](../decisions/congestion.md) also fail `narrow-takeover` with **2 of 17** seeds, and `overload-handovers` and `pauses` with **1 of 39**.
`overload-lookups` keeps 0.91-0.93 of its peak throughput. Lag p99 is **618-782 ms** with 8 candidates and 311-405 ms with 2; the target is a difference of 50 ms. The 20 s partition of `rack-failure` [adds](../../docs/guides/benchmarks.md)
**9.3** datagrams per takeover, mostly probes, against a target of 8 and the previous release's 49.

| `large-fleet` with 4 million volumes; one server in 40 fails (`159a1e8`) | Takeovers | Lag p50, p99 (ms) |
| --- | --- | --- |
| 40,000 servers, 1,000 acceptors | 97,359 | 201, 203 |
| 800 servers with 5,000 volumes each | 106,066 | 202, 280 |

Both passed. With its own 20 million volumes, `large-fleet --full-scale` needs more than 88 GiB.

### Random fault schedules

| `volease-bench random`, fresh seeds, `81b5a0b` with `de3b004` | Broke safety or token order | P4 | P5 | P7 |
| --- | --- | --- | --- | --- |
| 600,000 schedules | 0 | **2** | **7** | **2** |
| 100,000 with `--dense` | 0 | **1** | **15** | **3** |
| 20,000 with `--failover`, half with `--generations`, at `495af1b` | 0 | 0 | 0 | **6** |

The target is 5 in a million and 100,000 dense ones. [journal/decisions/contention.md](../decisions/contention.md) has the known causes, and [journal/decisions/fleet-runs.md](../decisions/fleet-runs.md) the seeds.

## The example store

### Many volumes per server

Four servers of the [example store](../../docs/guides/example-store.md), five acceptors and the VM host share 8 cores of a busy machine and one virtual disk with ext4. All settings are the defaults.
Each volume has two copies, and writes 4 KiB every 4 s on average. One server is killed, restarted, paused and drained, and at each step all of its volumes write at once.

```sh
go test -v -run '^$' -bench ServerFailure -benchtime 1x ./examples/replicated-volume -primaries 500
```

| Measurement | Target for 500 | 500 primaries and 500 secondaries per server, 4 runs | 25 and 25, one run |
| --- | --- | --- | --- |
| Simultaneous writes without a fault, p99 | None | 121-182 ms | 17 ms |
| Syncs of all state files, from the kill until every volume has written | 100 | 58 and 88 in two runs | 34 |
| From the start of a term to its first acknowledged write, p99 | 50 ms | **126-202 ms** | 37 ms |
| Write stall when a secondary hangs, p99 | 600 ms | **530-671 ms**, met in 1 of 4 | 475 ms |
| Write stall in a fail-back, p99 | 100 ms | **76-116 ms**, met in 3 of 4 | 67 ms |
| Healthy secondaries that exceed the peer timeout | None | 0 | 0 |
| Volumes with one current copy after a drain | 0 | 0 | 0 |

Bold figures miss their targets. The shared cores and disk limit them: 500 simultaneous writes take as long without a fault as after a takeover. A whole fail-back takes 0.7 to 0.9 s.
The other runs had a shorter commit delay, which was not kept, and took 82 and 120 syncs.
Each volume rewrites one block, so its region stays marked. [The journal](../decisions/replicas-under-load.md) has the roofline, and [later runs](../decisions/replicas-under-load.md#the-wait-for-the-end-of-a-burst).

### `fio` while a server hangs

`fio` sends 200 reads and 200 writes per second over NBD, at a queue depth of 4, to a volume with two copies. Leases last 6 s, and the other settings are the defaults.

```sh
go test -tags long -v ./test/replicas -run Fio -faults 20
```

| Paused server | Target | Longest stall in each of 10 pauses |
| --- | --- | --- |
| The primary | Under 1 s | 424-541 ms |
| The secondary | Under 1 s | 444-479 ms |

### One volume under faults

The store runs under `qemu-io` with 5 acceptors, 1 s leases, fast failover and a peer timeout of 0.5 s, on 4 cores. The 57 faults below, 57 while copies were added and removed, and 57 around suspensions lost none of
46,239 acknowledged writes. The freeze is the longest time without an acknowledged write, in milliseconds. In the last four rows it includes
the time for which the test keeps the needed processes down.

```sh
go test -tags long -v ./test/replicas -run 'NoAck|CopiesChange|DuringSusp' -faults 57 -seed 2
```

| Fault | Median freeze | Maximum of 3 |
| --- | --- | --- |
| Primary stopped | 30 | 31 |
| Primary killed | 422 | 446 |
| Primary killed and restarted | 76 | 77 |
| Primary killed, release-exited | 52 | 75 |
| Primary paused | 567 | 576 |
| Primary isolated | 624 | 628 |
| Secondary killed | 25 | 32 |
| Secondary paused | 538 | 544 |
| Secondary isolated | 518 | 521 |
| Secondary wiped | 31 | 36 |
| 2 acceptors killed | 21 | 33 |
| 2 acceptors paused | 27 | 31 |
| 2 acceptors isolated | 22 | 26 |
| All acceptors restarted | 471 | 544 |
| Everything restarted | 1,250 | 1,256 |
| Stale secondary returns | 3,064 | 3,072 |
| Stale secondary returns, everything restarted | 3,138 | 3,160 |
| Primary killed during resynchronization | 1,560 | 1,562 |
| Overlapping faults | 778 | 2,919 |

In the simulated `rack-failure`, takeover lag p99 is 298-309 ms with generations and 293-312 ms without.
A restarted member of a cell of three recovers 2 million generations with 3.8-6.9 s of work in its own and its peers' engines, and the longest page takes 6-12 ms. It needs 212 bytes per volume
meanwhile, and 102 afterwards. These are three runs of `go test ./internal/engine/acceptor -bench RecoveryOf -benchtime 1x` on a busy machine, without the network.

## Failover after a process exits

Milliseconds from SIGKILL of a [sole writer](../../docs/guides/process-exit.md) until one standby holds all its 500 volumes, on loopback:
`go test -run XXX -bench FailoverAfterExit -benchtime 100x ./internal/frontend/agent/e2e`, at `95e6809` on 4 cores. The target is 50 ms at p99.
Starting a process takes 12 to 16 ms of the last two.

| Released by | Median | p99 |
| --- | --- | --- |
| The agent | 11-18 | 17-31 |
| `volease release-exited` | 25-33 | 37-47 |
| The restarted daemon | 30 | 43-49 |

## Fast failover through the agent

Milliseconds from a fault until the standby's client may use all leases, with `--failover-timeout 450ms`. Each range has one run of each of three faults: the
process is killed, paused or cut off. The command is `go test ./internal/frontend/agent/e2e -run '^$' -bench FastFailover -benchtime 1x -timeout 30m`. Five acceptors, two agents
and two clients shared 4 cores of a busy machine, on loopback. No lease was valid at both clients at once.

| Client | Leases | The agent fails | The client fails | The agent's CPU use, in % of a core |
| --- | --- | --- | --- | --- |
| gRPC | 1 | 365-416 | 366-395 | 3.2 |
| | 500 | 378-429 | 373-444 | 3.3 |
| | 5,000 | 448-518 | 476-555 | 4.0 |
| HTTP/JSON | 1 | 367-444 | 365-421 | 2.4 |
| | 500 | 393-438 | 381-458 | 2.7 |
| | 5,000 | 454-549 | **576-670** | 3.6 |
| C header, over HTTP/JSON | 1 | 360-403 | 363-405 | 2.9 |
| | 500 | 371-419 | 377-421 | 3.0 |
| | 5,000 | 432-508 | 509-532 | 4.0 |
| gRPC without a session | 1 | 379-428 | | 3.0 |
| | 500 | 377-446 | | 4.2 |
| | 5,000 | 426-469 | | 10.3 |

The target is 600 ms. A failed client with 5,000 leases misses it in JSON, where each `KeepAlive` of the standby takes [41 ms](#interfaces). The C client took 603 ms in another run.
No lease ended when the client or the agent paused for 300 ms, or all acceptors for 2 s. All were valid again within 114 ms and 34 ms after the pause.

## Handovers on request

A rack returns, and [`rebalance`](../../docs/guides/handovers.md) runs at its default rate. The targets are 60 s for 40,000 primaries, and a handover p99 of 100 ms.
The simulator's applications stop at once, and it lists the standbys at no cost. No request failed in these runs.

| Run | Volumes moved | Duration | Handover p99, maximum |
| --- | --- | --- | --- |
| `rack-return` in the simulator: 320 servers, seeds 901 to 903 | 44,253-47,498 | 22.5-24.2 s | 2.4 ms, 27 ms |
| The same events in the fleet of `acceptance/rack-drain`: 800 servers, 2.5 ms round trips, 60,000 packets a second per rack, no churn, one seed | 40,977 | 25.8 s | 45 ms, 67 ms |
| The command and `volease dev` on a busy machine, with two Go clients in one process, one run | 40,000 | 20.4 s | Not measured |

A rebalance looks up every volume that has a standby. That took 0.4 s for 40,000 in the last run, and has not been measured for 2 million.

A drain of a rack has a handover p99 of **255 ms** in the simulator's `acceptance/rack-drain`, against a target of 200 ms, and about 1% of its leases stay. The drains in the sections above
released all leases at once, as `forced: true` does. [The journal](../decisions/remote-handovers.md) compares both on busy CPUs.

## Changes of the membership

These ran on real processes with 10 s leases, on a busy 32-core machine. Each is one run, except the commit. No run lost a healthy lease.

| Change | Load | Result | Target |
| --- | --- | --- | --- |
| Replace a destroyed rack among 100 acceptors (a) | 20,000 leases with standbys, 4 cores | 46.5 s | 60 s with 2 million leases |
| A destroyed acceptor leaves every cell, counted from the end of `--replace-after` (b) | 100,000 leases with standbys, 18 acceptors, 8 cores | 23.9 s | 60 s |
| A server fails during that repair, until its 300 volumes have new holders (b) | The same | 9.1 s | 15 s |
| Add a pod of 6 acceptors (b) | The same | 10.4 s | No lease lost |
| Retire a pod of 6 acceptors (b) | The same | 56.9 s | No lease lost |
| Move 10,000 volumes to another pod (d) | 10,000 leases with standbys and fast failover, 10 acceptors, 4 cores | 56.8 s | 2 minutes |
| Commit among 1,000 acceptors, until all have synced it (c) | All in one process, with 8 cores and one disk | **2.1-2.3 s** | 2 s |

(a) `figures.map_change_s` of `volease-bench run scenarios/replace-rack-in-fleet.yaml` (`e2b1eb0`). It adds the new rack and then retires the old one, and includes the new acceptors' restart wait.
With `--full-scale`, the warm-up overloaded that machine, so 2 million leases are not measured.
(b) The fixtures of `test/runbooks` with the default timing, three pods of six and about 60 handovers a second (`68be7d4`).
(c) `go test -run '^$' -bench Commit -benchtime 3x ./internal/node/acceptornode` (`e2b1eb0`).
(d) `TestVolumesMoveUnderLoadAndOutliveTheirPod` of `test/runbooks` with the default timing, that many volumes, and a failover timeout.

## Interfaces

`Lease.IsValid` takes about 80 ns and does not allocate (`go test . -run '^$' -bench IsValid`). Its two clock reads are the floor.

The table gives milliseconds per call with 5,000 leases on one agent, and the previous release's in parentheses: the median of three alternating runs' p50, for sequential
calls over the Unix socket (`go test ./internal/frontend/agent/e2e -run '^$' -bench Interfaces`), at `4219896` on 8 CPUs.

| Call | Volumes | Go | gRPC | HTTP/JSON | Command line |
| --- | --- | --- | --- | --- | --- |
| Lookup | 1 | 0.16 (0.12) | 0.73 (0.65) | 0.54 (0.51) | 13 (12) |
| Lookup | 5,000 | 10.1 (6.0) | 20 (15) | 32 (29) | |
| Keep-alive | 1 | | 0.50 (0.44) | 0.36 (0.36) | |
| Keep-alive | 5,000 | | 5.2 (4.3) | 41 (43) | |
| Acquire and release | 1 | 0.81 (0.73) | 1.9 (1.9) | 1.6 (1.6) | 62 (69) |
| Acquire and release | 5,000 | 69 (39) | 101 (103) | 152 (172) | |

These commands ran on an [inventory](../../docs/guides/inventory.md) of 2,000,000 volumes. They shared four cores of a busy machine with five acceptors, each of which had every record, and 20 servers.

| Command | Time | Runs |
| --- | --- | --- |
| `volume import`, first and repeated | 9.3 to 9.9 s, or 19 s with `--out` | 1 each |
| `volume create` | 0.49 to 0.55 s | 3 |
| `volume delete` of two volumes | 2.6 s | 1 |
| `volume list --without-primary`, with up to 300,000 frozen volumes | 4.1 to 5.2 s, in 660 MiB | 10 |
| The same with all volumes frozen | 4.7 to 6.7 s, in up to 1.2 GiB | 5 |

With 2 million leases, 4,000 servers and 100 acceptors on one busy 32-core machine, `volease status` without an inventory, one survey of `ok-to-stop` and an uncached status page
each take 0.4 to 0.6 s, an acceptor's `/metrics` 8 to 11 ms for 75 kB, and the page's volume search 4 ms. `Client.ListLeases` returns 200,000 leases
in 46 to 90 ms. With that many, the agent builds the first page of `ListLeases` in 0.27 to 0.44 s.

## Sizing

Start with 2 acceptors per rack, each with one core, and at least 5 per pod. That is one acceptor per 40 servers and
100,000 records, since each volume has a record on 5 acceptors. Add acceptors to a pod when its busiest passes about 0.25 cores.

Each server sends one heartbeat per renewal interval to every acceptor of its cells, and gets one reply. In the full fleet that is about 32 acceptors, so each
acceptor has 850 datagrams a second, or 7,700 with 1 s leases. More acceptors do not lower that; smaller pods and fewer volumes across pods do.
Keep it well below what a host can carry, because a takeover needs the rest: hosts that carry about 20,000 were not enough for 1 s leases.
