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
host gave 58.7 MiB. Long runs and storms still miss 60 MiB: 87.8 and 177.5 MiB in the first format. What remains is one record per
(VM process, volume, answer), and a machine cannot know which of those are far from the edge of a term.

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

### 1,000 machines

Steady lost 130 healthy leases and outages 3,048, nearly all in the first 8 s. That is just after 2 million standbys and the VMs first
contact their peers. Above 256 machines this network sets tunnels up on demand, and at time 0, without any fault, 172 and 486
machines missed the harness's own probes for 2 s or more. So the network was outside "can talk" then, and the checker had not been told.

That does not explain the pod cut: nearly all of the 29,375 late grants followed it, draining at only about 2,000 per second for 20 s, against a p99 of 229 ms
on 201 machines. Acceptor machines peaked at 1.5 of their 2 cores and dropped up to 438,000 datagrams in socket buffers. Servers that find a cell silent
also fetch the map over TCP, which adds load there. Whether the product's retries sustain this overload is **open**. The next step is
the same scenario with a CPU limit on the acceptors, where the tunnels are out of the picture. The rolling restart and the storm
were not run at this size, for lack of budget.

## Wrong guesses

- The first rolling restart took one rack in each pod at once. Two-pod cells have members in three pods, so some lost their majority. It
  now takes two racks at a time, which is also a smaller burst of drains; the larger burst was not repeated.
- 55 s seemed ample for the warm-up. On fresh machines it was not, and 17 of 201 correctly refused to start late.
- The harness could be late too: resolving `cell_of` over 2 million volumes took over a second, so the first rack was stopped undrained.
- Each machine stored the cells of a fixed stripe of the volumes, but one that loses power has not seen those created later.
- 2 cores per acceptor machine were chosen for the 1,000 from mean load. The peaks on 201 machines (3.3 cores) said otherwise.
