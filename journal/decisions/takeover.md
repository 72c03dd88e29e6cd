# Takeover lag

## Problem

The floor is the drift margin, 198 ms. `baseline` had a p99 of 911 ms on a busy machine, and 22 small machines had 500 ms
while their CPUs sat at 100% for 2 s. The cost was datagrams, not cycles. Each dead server's leases expire at one instant,
and its 500 volumes have 240 different standbys, so a standby takes over about two volumes every 40 ms. Eight rounds (two
polls, an early prepare, prepare, propose and three renewals) each went out in datagrams of their own.

## Changes

`scenarios/rack-failure.yaml` in the simulator, with its CPU cost model; 41,104 takeovers, one deterministic run each.

| Commit | Change | Datagrams/s over the run | Lag p99, ms | Handover p50, ms |
| --- | --- | --- | --- | --- |
| `ab8154c` | The baseline's protocol | 193,460 | 220.4 | 1.11 |
| `c77e617` | Group renewal | 183,256 | 220.2 | 1.11 |
| `d4b855d` | Relayed confirmations | 150,981 | 221.5 | 1.11 |
| `3befbde` | Fixes only | 149,433 | 220.7 | 1.11 |
| `d83695a` | Paced confirmations | 165,100 | 218.4 | 1.11 |
| `8ac9b0f` | Retransmissions, early prepares and growth renewals on grids | 105,114 | 203.6 | 1.11 |
| `70610d3` | The first standby proposes without a prepare (R12) | 95,346 | 200.0 | 0.69 |

Pacing alone cost 10% more datagrams, because a window splits batches. We kept it: without it the full fleet on one machine
collapses ([lookups.md](lookups.md)).

Since a pod's servers share tick slots, a slot's leases expire within a millisecond or two. Putting the proposes on a 4 ms grid
cut them from 158,000 to 96,000 datagrams, and the lag's p99 from 203.6 to 202.0 ms.

## Eight candidates

`mass-expiry-8-candidates.yaml` lost leases on real processes, and sent 16 million datagrams in the simulator, 3.7 million of
them notices. Our first guess was that turns of 20 ms were shorter than the queues. Turns of 100 ms halved the prepares
and changed little else: 15.8 million datagrams, lag p99 1,635 ms for 1,772.

The trace of one volume showed two standbys proposing at the same instant. A standby learns its position when it registers, and
relayed confirmations carry none, so it kept position 0 after a better rank had arrived. Each loser released its ballot, and each
release made the acceptors notify all other standbys. The holder now retracts the term whenever its first standby changes.
With half the volumes, that alone took the busiest second from 3.2 to 0.5 million datagrams and the lag's p99 from 288 to 201 ms.

## Rank order

Up to 5% of an audit's takeovers after an expiry went to a later rank. A waiting standby polls the cell on its ticks, and ticks and
expiries share the pod's 100 ms slots. A poll that fell into the first standby's turn found the cell free, and went on to win. With a first
standby 30 ms away, that took 13 of 30 volumes in `TestTakeoversAfterExpiryFollowRank`. No standby polls near an expiry now, and it takes none.

## Standbys that suspect every holder

A full-scale rack failure on one machine once collapsed: confirmations fell behind, and all standbys polled all members with
registered prepares, 37% of the acceptors' CPU. A standby with 16 or more suspected volumes now samples one member. With all
confirmations dropped for a minute, `TestStandbysOfRunningHolderSampleOneMember` allows 16 prepares per volume where polling
sends about 50. Prepares fell to 9% of the acceptors' CPU, but a stalled fleet still did not recover: the direct confirmations
are the larger part ([lookups.md](lookups.md)).

## Two of the design's rules changed

- **R4, two phases.** Promises appear nowhere in the argument for P1, and tokens rise without them, because a propose needs
  a counter above the promise. They only prevent split votes. The first standby has just learned from a majority when the
  cell becomes free, and the others wait their turn, so it proposes directly. Every other attempt still prepares.
- **R7, renew again at once.** While grants trickle in, the growth renewals wait for a grid of at most an eighth of the time
  left. An isolated grant still renews at once. The bound on `D` is unchanged.

## Considered and not built

- Sending to a majority only: see [member-selection.md](member-selection.md).
- Parking the prepare at the acceptor until the expiry saves half a round trip and no datagram.

## What went wrong

Skipping the prepare also skipped its two side effects, a fresh clock sample and a fresh round trip.

- After a sudden rise in delay, a first grant had less than a round trip left. R12 now needs a majority that answered within
  100 ms in the last 4 s.
- On 201 machines a standby that rarely used a two-pod cell had a sample about 50 s old. R8 took 2% of that off a 1 s grant,
  and the term lasted 0.25 ms. An acceptance of less than half a first grant is now asked for again.
