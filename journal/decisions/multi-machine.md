# Running the fleet across machines

## Problem

One machine hides the network, separate clocks and silent failures. A run on up to 1,000 machines has no
coordinator, no shared clock and 60 MiB for all histories, while every lookup must still be judged.

## Design

**No coordinator.** The director is a function of the scenario and its seed, so every machine runs all of it and carries out
only its own commands. Waits for the whole fleet became fixed times. The price is that anything that depends on the
current holder is refused, and that each machine generates all 2 million volumes (about 5 s).

**Clocks.** Probes to machine 0 give a bound of 1.1 to 1.8 ms (median) at a round trip of 2 to 3 ms. A handover takes 3.5 ms
since it needs only one round trip, so about a quarter of the steady-state handovers fall inside the bound.

| Evidence of order | Verdict |
| --- | --- |
| The new token is higher | Not evidence. An overlap has that too. |
| Lamport or hybrid clocks on datagrams | Show that two events are not ordered, never that they are. |
| Vector clocks on datagrams | 4,000 entries do not fit, and datagrams are already full. |
| A marker ahead of the releaser's next datagram, recorded by the receiver | Chosen. A real message from after the release to before the grant. |

Markers settled every close pair in the runs without injected loss, 1,747 of them on 1,000 machines. With 5% loss, 24 of 682
stayed unsettled. Relaying markers through acceptors would cover those, at one more packet per reply, and was not built.

**Real partitions** arrive at an unknown time, so the scenario declares a window that contains them. That window would inflate
freeze, which therefore counts from the machine's last answered probe.

**Size.** Lookups with equal answers are folded, and the columns are stored by byte position under zstd. The outages scenario on 201 machines
took 72.7 MiB at first. Dropping the lookups' tokens (11% of a server's file, 21% of a VM's) and sorting the volume dictionary by
host gave 58.7 MiB. Long runs and storms missed 60 MiB: 87.8 and 177.5 MiB in the first format. What remained was one record per
(VM process, volume, answer), and a machine cannot see which of those are far from the edge of a term.

| Option | Result |
| --- | --- |
| Sort watches by their last call, which one observer's watches share | 19.2 to 15.6 MiB of watches in the outages. Kept. |
| Store the holder relative to the first primary | 3.9 MiB less, and 3.5 more for the first primaries, which the next row needs. Kept. |
| **Count the answers that the scenario predicts** | Every machine runs the director, so it knows which first terms nothing should end. The merge verifies that from the terms. Chosen. |
| Always collect the terms first, and pack the lookups against them | Exact, but a second round on every run. It is now only the fallback (`pack --all-lookups`). |
| Coarser times | Cannot judge an answer near the edge of a term. |

The price is real: three runs below had unpredicted first terms, and their fallback was not collected before the machines were
gone. Part of `lookup_not_stale` is unjudged in them. The first version also took 5% loss for a disturbance, because it compared the
whole impairment with defaults filled in, and the storm on 261 machines took 114 MiB.

## Runs

The machines were virtual, with tunnels on their own cores: about 120 us of CPU per packet.

| Machines | Result |
| --- | --- |
| 22 with 2 cores, before group renewal | Steady passed. Outages lost 19 first grants, with lag p99 1,267 ms. |
| The same, with group renewal | A rack loss had lag p99 500 ms. Machines sat at 100% for 2 s, at about 12 packets sent per takeover. Draining 12 servers at once gave 362 late handovers and 108 lost leases. |
| 22 with 4 cores, same code | All passed, lag p99 258 ms. The storm showed a **bug**: 29.5% of answerable lookups were "unknown", some for 30 s after a takeover. A lookup round with overlapping callers never asked a candidate again that had once denied. It reproduced in the simulator. |
| 201, full fleet | Steady and a restart of 200 acceptors passed. Outages found a **bug** in 1 of 16,131 handovers: a grant that lasted 0.25 ms. A takeover without a prepare had used an old clock sample. After the fix, lag p99 was 238 ms over 117,297 takeovers. |
| 201, retry storm | No lease lost, but a **collapse** in the lookup client: 71% "unknown", with replies dropped while it kept retransmitting. After the fix, the storm on 22 machines has 0.011%. It was not repeated on 201. |
| 1,000 with 1 core (2 with an acceptor) | **Failed**, with every safety check clean. See below. |

### 1,000 machines, first run

Steady lost 130 healthy leases and outages 3,048, nearly all in the first 8 s. That is just after 2 million standbys and the VMs first
contact their peers. Above 256 machines this network sets tunnels up on demand, and at time 0, without any fault, 172 and 486
machines missed the harness's own probes for 2 s or more. So the network was outside "can talk" then, and the checker had not been told.

That does not explain the pod cut: nearly all of the 29,375 late grants followed it, draining at only about 2,000 per second for 20 s, against a p99 of 229 ms
on 201 machines. Acceptor machines peaked at 1.5 of their 2 cores and dropped up to 438,000 datagrams in socket buffers. Servers that find a cell silent
also fetch the map over TCP, which adds load there.

### The product's share

A local build of the simulator charged each acceptor 70 us per datagram, in a FIFO ahead of its sockets, as a tunnel on two cores does. One
pod of 800 servers then reproduced the failure with no tunnel set-up at all. Attempts timed out in the queue, and their retransmissions and
releases (120,000 a second) kept it full for good. Without the FIFO, the acceptor's own priorities hid most of this (1,554 late grants).

| Rack cut, 36,500 takeovers | Lag p99 | Late grants, late handovers, leases lost |
| --- | --- | --- |
| No pacing | most never granted | 30,753, 148, 412 |
| Batches spaced by the queue's delay, at most 200 ms; samples above 600 ms ignored by mistake | | 20,568, 148, 310 |
| By twice the delay, at most 300 ms, votes only | 1,891 ms | 0, 5, 0 |
| The same for lookups too | 1,131 ms | 0, 0, 0 |
| A renewal waits at most an eighth of its time left (first grants were lost on slow links) | 1,310 ms | 0, 0, 0 |
| Three batches at once, and only after two late replies | 8,814 ms | 20,225, 107, 1 |
| **Two batches at once, after one late reply** (single attempts on slow links need this) | 2,340 ms | 0, 15, 0 |

Nagle's algorithm proper (wait while a datagram is unanswered) was tried first, without the FIFO: 5,327 to 4,605 ms. Renewals have priority,
so they were never late, never waited, and starved the rest. Pacing has costs: 15 late grants on slow links in 20,000 random schedules where there
were none, and late handovers after a pause, which took two further fixes.

In a pod cut, each server of that pod also retransmitted ten times a second to the pod's own members of two-pod cells, which can never be
a majority. Asking them once a second cut the prepares at the busiest from 520 to 160 a second (160 servers per pod).

The harness had a share too. It added 2 million standbys in one instant, and now adds 200,000 a second. `--keep-paths-open` keeps the tunnels
up. Neither was measured alone on real machines, and the 1,000 were not run again without them.

### Second series

| Machines | Result |
| --- | --- |
| 22 with 3 cores | All four passed. |
| 261, above the tunnel threshold | Steady, outages and storm passed. The rolling restart **failed**: one two-pod cell lost 10,084 leases before the first restart. Its last renewals coincide with the standby burst, three of its members were on 2-core machines with 27 servers, and files were being copied from the machines just then. |
| 201, rolling restart with a paced warm-up | No lease lost, but **1 late handover** of 137,443. Its 1.8 s match a pacing bug that was fixed next. That was not verified by a rerun, so this step was never clean. |
| 1,000 with 1 core (2 with an acceptor) | Steady and outages had no violation, with lag p99 2,980 ms. The storm had **6 late handovers**. |

The rolling restart on 1,000 was started and abandoned for lack of budget, and no verdict exists. It puts 100 more acceptors on 1-core
machines, and most of those were too busy to run a command in 25 s, so it would probably have failed. That also tripled the time to collect files,
and the series used 708 core-hours against a limit of 700.

## Wrong guesses

- The first rolling restart took one rack in each pod at once. Two-pod cells have members in three pods, so some lost their majority. It
  now takes two racks at a time, which is also a smaller burst of drains; the larger burst was not repeated.
- 55 s seemed ample for the warm-up. On fresh machines it was not, and 17 of 201 correctly refused to start late.
- The harness could be late too: resolving `cell_of` over 2 million volumes took over a second, so the first rack was stopped undrained.
- Each machine stored the cells of a fixed stripe of the volumes, but one that loses power has not seen those created later.
- 2 cores per acceptor machine were chosen for the 1,000 from mean load. The peaks on 201 machines (3.3 cores) said otherwise.
- The second 1,000 had 2 cores there again, for lack of budget. The simulator had predicted a lag of seconds at that size, correctly.
- Warm-ups of 43 and 46 s left some first primaries without their lease when the standbys came. Those volumes broke the forecast.
- A probe in flight at the end of a run was the last one, so 173 machines counted as stopped up to 0.2 s early.
