# The second lease engine

## Problem

The engine of `27295ca` never gave two holders, but collapsed where packets are scarce. Standbys polled, each operation retransmitted itself, and
18 congestion mechanisms interacted. A takeover cost 48.9 datagrams. On 15 machines a rack's drain had a handover p99 of 7 to 30 s and lost up to 102,182 leases
([bottleneck.md](bottleneck.md)). The plan was standing prepares, one channel layer with a window per node, and cells by rack pair. This entry has
the points where the result differs from that plan. [contention.md](contention.md) and [lookups.md](lookups.md) have the rest.

## Acknowledged attachments instead of digests

A digest must match exactly, so every propose or release that is still queued makes a heartbeat fail. With a window, queues last exactly as long as
an overload does. This was rejected on paper, not measured. A member's renewal now counts for the ballots whose attachment it has acknowledged.

That needs instances: a group that expired at one member and was recreated by one term must not seem to cover the others. It also removed all
per-term timers and support, because a propose is just a renewal of its cohort. The price is that a term which leaves without a release makes its
group's other terms move. Waiters need no digest either: within one session ID nothing that was acknowledged is lost, and their counters order their messages.

## Datagrams per takeover

The first version passed `rack-failure.yaml` at once, and still saturated a pod of 800 servers. The rows below have no lookups, one seed, and 15,000 datagrams a second per rack
(the first 20,000). That later proved to be a quarter of the real machines' rate. Each row includes those above it; changes in one row were not measured apart.

| Change | Power loss: lag p99 (ms) | Drain: handover p99 (ms) | Random cells: lag p99 (ms), leases lost |
| --- | --- | --- | --- |
| As planned | 1,459 | 2,303 | 7,227, 100 |
| Steps inside the window; no step for a record that is about to expire; one drift allowance for all members | 1,023 | 2,239 | 3,579, 13 |
| An active majority, alone | 1,200 | 1,867 | 4,253, 90 |
| Group release; steps spaced and shared with proposes; no immediate acknowledgements; the fault 6 s later, after the warm-up's traffic | 479 | 1,475 | 3,792, 23 |
| Standby reports with the heartbeat; tombstones only in a push's first 256 bytes | 460 | 1,517 | 3,683, 88 |
| Windows of 2 and 16, and a review that grows with the queue | 459 | 828 | 3,559, 2 |

The system is work-conserving: it sends small datagrams until the queue is full, so every saving is spent at once unless all sources are cut. That is why the
active majority gained nothing alone. Two feedback loops hid in the timers: steps came sooner as the round trip grew, and reviews activated the reserves.

| Tried and dropped | Result |
| --- | --- |
| An acceptor window of 256 with acknowledgements after 60 ms | Lag p99 1,591 against 1,023 ms, and 516 leases lost with random cells |
| The lookups' adaptive window for leases (`6796656`) | It took jitter for a queue: 857 late handovers at 0 to 40 ms of delay, and 69 leases lost in `slow-links.yaml`. A fixed window of 6 that steps may overdraw has none. |
| Counting only active waiters as standbys | Each change of the active members made 11,000 pushes a second. |

The acceptor's window was then chosen on 15 real machines, one run each. The small one was bound by acknowledgements, not by the network:

| Acceptor's window | Power loss: lag p50, p99 (ms) | Drain: handover p99, maximum (ms) |
| --- | --- | --- |
| 16 | 295, 365 | 615, 722 |
| **48** | 233, 287 | 581, 729 |
| 128 | 231, 333 | 518, 637 |

## Asking a transfer's standby

Asking directly costs two datagrams per pair of servers: 4,600 through one rack in the fail-back scenario, with a handover p99 of 1,274 ms and 6,574 late ones without lookups.
Through the cell, one ping per standby serves all holders: 841 ms, none late. No lease datagram passes between servers any more.

## Wrong guesses and bugs

- **Two holders**, in 6 of 3,000 schedules of `TestRandomNetworkKeepsInvariantsAndRecovers`, before the engine was merged. A tombstone named its volume by the
  receiver's handle, as a promise does. A promise is harmless on the wrong volume; a forwarded tombstone ends a live term there. The exhaustive search has no handles, and could not see it.
- A server that could send but not receive stayed the first waiter, because its probes counted as heartbeats.
- A lag of 3.2 s is no fault of the engine. The holder failed between a heartbeat and its replies, so the records are one interval ahead of its deadline. With 10 slots
  that hits a tenth of a rack at once, and so the p99, in about as many failures as a slot's round trips are a share of 300 ms.

## The first grant

A first grant of 2 s was shorter than the 3 s by which a failed holder's record can outlast its term on one member. A winner that then lost one of its own
members lost the term. An uncontested term now starts with 3.5 s. In the simulator, with other changes between the rows:

| First grant | Failures in 30,000 schedules | `rack-power-loss`: lag p99 | `rack-drain`: handover p99 |
| --- | --- | --- | --- |
| 2 s (an earlier commit) | 5 | 304-315 ms | 170 ms |
| **3.5 s** | 1 | 262 ms | 184 ms |

## One acceptor on a narrow link

In `narrow-takeover.yaml` about 60 servers sent one acceptor up to 275 kB a second over a link of 125. A window shrinks only while most of a node's answers are late,
so the queue stayed at 1 s for several seconds, and the server on that host got its grants too late. The worst lag, in ms:

| Change | Seed 7 | Seed 2 | Seed 4 |
| --- | --- | --- | --- |
| None | 7,005 | | |
| No repeats to any late peer; this lost first grants on slow, lossy paths | 4,917 | 8,599 | 4,382 |
| Only renewals are repeated to it, further datagrams must be full, and repairs at a member that is not needed wait | 5,270 | 8,168 | 4,926 |
| Also no repeats and one datagram at a time, if it is the only late peer | 3,632 | 5,424 | 3,785 |
| Also 256 bytes per datagram | 2,624 | 5,395 | 2,816 |
| **The same without the waiting repairs (N7)** | 2,605 | 4,919 | 2,894 |

Letting the slow server exceed its own window did not help while the queue was full.
