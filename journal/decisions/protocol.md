# The lease protocol and its engines

## Problem

Two million leases need the rules of PaxosLease, with the corrections of "PaxosLease Revisited", in a form that a
simulator and an exhaustive search can run unchanged, and that costs almost nothing per volume.

We read the implementation contract and the counterexample notes of the Revisited repository first. Their findings
map onto our rules: overwriting acceptors (R1), counting replies instead of acceptors (member bit sets), owner-only
release (counters in `Ballot.Covers`), owners without an incarnation, and timers as dispatch order (deadlines
compared at every use).

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Shape of the core | One state machine per node; value types per volume plus an engine | Value types. A search can copy and hash them, and the engine stays replaceable. |
| Request IDs | A table of datagrams in flight; echo the send time | Echo. Late replies count for free and nothing has to expire. Two transmissions with one send time are equivalent under R2. |
| Volume key on the wire | The whole ID (up to about 400 bytes); a per-peer handle; 96 bits of its hash | The hash in requests, the requester's handle in replies. Per-peer handles in requests would need state that a restart loses, and group renewal removed the volume from steady traffic anyway. A collision merges two leases, which cannot break P1. |
| Authentication | AES-GCM (0.2 to 0.8 us); HMAC-SHA256 (0.25 to 1.5 us) | HMAC. GCM with one cluster key needs unique nonces across 64,000 senders, or a cipher state per peer. The datagram itself costs 5.5 us. |
| Who tells a standby of a release | The holder; acceptors with a registration per volume; both | Both, but acceptors keep a registration only while the standby cannot reach the holder. The release names the standbys, so no steady-state memory is needed. |
| `rtt` of a cell | The median member's; the slowest member's | The slowest. With two fast members dead, the median makes every attempt time out. |

## Changes to the design's rules

- The design gave `rtt`-independent retransmission intervals. They now fall on a grid (so 100 ms means 50 to 150 ms),
  stretch when `rtt` exceeds two intervals, and shrink to 50 ms for a term with little time left. A 1 s lease at 10%
  loss otherwise gets only three tries.
- R4 and R7 were relaxed for takeovers; see [takeover.md](takeover.md).
- An acceptance that leaves less than 1.5 times its own round trip does not count toward a first grant. Starved
  processes reported grants and lost them at once: 18 to 208 per run of `rack-failure.yaml` on a saturated machine.

## Wrong guesses

- The second handover of a volume took 4 ms instead of 0.5 ms in the testbed. The standby's counter was below the
  holder's token, because it had not talked to the cell since. It now takes the counter from the notice.
- Letting the releaser yield only when it knew of a standby was not enough. The simulator found several schedules in
  which two servers released in quick succession; [simulator.md](simulator.md) has them.
