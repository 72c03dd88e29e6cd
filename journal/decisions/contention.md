# Competing and badly connected candidates in the second engine

## Problem

The first version of the [second engine](second-engine.md) broke P4, P5 or P7 in about 400 of a million random schedules. The goal was 5.
**It is missed**: the last sample had 11 failures in 600,000 fresh schedules, and 19 in 100,000 dense ones. None broke safety or token order.

## Changes

Most changes were measured together with others. A row without counts has only the evidence that its traced schedules passed afterwards.
*Jitter* is `crash-in-contended-acquisition.yaml`; *slow* is the background `delay_ms: 239`, and *lossy* is `loss: 0.1, delay_ms: 39`.

| Cause | Change | Gain |
| --- | --- | --- |
| A dead flow made a member flap. | Repeats alternate between the ports. | By itself: `gray-network.yaml` loses no lease. |
| An undecided attempt gained 3.5 s from its cohort's step. | The terms move to another group first. | |
| Candidates that asked together were each first for a moment, and all kept their promises. | A new first waiter revokes the others' promises. | With the next row: 12 of 100 jitter seeds failed, then 2. |
| A cell changed during a first grant on a slow path. | The first grant has seven round trips, a young term is sent without waiting for a refusal, and datagrams may overtake on a long path. | Slow: 19 of 1,000 failed, then 2 of 2,000. A later sample had 7 of 2,000. |
| Competitors draw equal counters, so a rejection demoted the survivor too. | It raises its counter. | |
| A forwarded tombstone restarted the releaser's yield at some members only. | A known release changes no order. | With an earlier give-up: no lost lease in 300 jitter seeds, but 4 late handovers. |
| Only a reserve had the release and reached the standby. | R12 applies only in a burst. | By itself: late lossy handovers fell from 14 in 4,000 to 3 in 3,000. |
| One needless repeat stopped all for a second, and a lost acknowledgement looked like one. | It costs four tokens, and a duplicate push updates the echoed time. | Without any penalty, by itself: 9 of 3,000 lossy schedules failed, then 1. Another sample of 6,000 showed only 19 against 13. |
| A delay or pause left timeouts of 2 s, and two slow peers filled the window. | An empty probe every 400 ms; overdue datagrams give their slots to timely peers. | With the next row: 18 of 24 saved failures passed. |
| A slow or half-deaf candidate blocked the volume for several first grants. | Retransmissions add a quarter of a first grant, and a slow candidate lets the others go first. | |
| The expiry of a failed attempt ended all demotions, so two bad candidates took turns. | A short record's expiry does not. A new attempt waits until a majority has the last one's release. | |
| Each silent waiter restarted the delays of S4. | They count from the first promise. | |
| A path carried renewals but not a release. | The group's terms move after a renewal interval. | |

## What failed

- Bounding every attempt starved lone candidates on slow hosts: the worst lag of `slow-minority.yaml` rose from 8 to 13 s. With an exemption
  for a candidate without competitors it is 5.4 s. That exemption then let an attempt wait for 20 s for a member that had refused it.
- Freeing a window slot by the latest round trip to any peer: the slow peers' own answers kept it long.
- A lag p99 of 3 s in `takeover-2-candidates.yaml` looked like a regression. The traced server sent a renewal 3 ms before its power failed, which R7 permits.

## Second pass

It started from the [76 failures at `f8bda4a`](fleet-runs.md#failing-random-schedules). A sample of 60,000 dense schedules has too few failures to compare two rules, so rules were
compared on *variations*: each saved, reduced schedule with 50 or 80 other seeds. These are biased towards known causes. The first nine rows together, with a
trial change of N4, took their P4 and P5 failures from 237 to 114 in about 6,200.

| Cause | Change | Gain by itself |
| --- | --- | --- |
| A propose overtook its owner's last release and inherited that record's expiry, up to 12 s past the new term's deadline (R7). | The release precedes the ballot in its datagram. | |
| Steps extended a released term's record for a renewal interval. | The group of a short term retires after a review interval. | |
| A member counted turns from a push that waited behind a dead waiter. | Only a burst's queue time counts. | |
| A waiter that turned silent moved two others into one turn. | A waiter with a promise keeps its turn. | |
| A failed attempt restarted the full delays. | They are 200 ms shorter. | Variations: 133, then 100. |
| Turns were spaced by a base round trip that stays short while a node is never idle. On a path that had become long, all candidates proposed together, round after round. | A recent sample counts too. | Slow: 21 late grants in 6,000, then 3. The rows above had raised them from 7. |
| An exhausted attempt waited for a review time from a delay that was over. An old acceptance hid a rejection for 10 s. | A review at least every 200 ms; the rejection counts. | |
| A candidate proposed on pushes from members that it could not reach. | Such a promise needs a reply. This replaced the wait for the last release's majority. | Variations: 36 late grants, then 26. |
| A new member refused a propose, and never said that it had caught up. The second map of a change fell within `MinInterval`. | The propose registers a waiter. A successful fetch ends the interval. | |
| A release was ignored where its record had expired and been restored, and a promise could follow its revocation. Either can defeat a transfer's target. | The release counts; a reply without a promise clears it. | |
| A release from before a restart had a higher counter than later terms, so their holders did not yield. | A release raises the highest counter. | |
| Pushes started map fetches on a server that could not send. They outlasted the fault. | Only a reply starts one. | Variations: 307 of 11,360 failed, then 250. |
| A candidate with one-way links kept a needed member for up to 800 ms. | It gives up a minority after 400 ms. | The same: 250, then 224. |

| Fresh seeds | `f8bda4a` | `81b5a0b` with `de3b004`, and so with that day's changes to the channel |
| --- | --- | --- |
| Default | 38 in 1,000,080 | 11 in 600,000: P4 2, P5 7, P7 2 |
| Dense | 38 in 100,200 | 19 in 100,000: P4 1, P5 15, P7 3 |

These were dropped:

- Giving up as soon as other records and silent members together block a majority. Both sides of a split then give up; 26 of 60,000 dense schedules failed.
- Giving up a minority after 200 ms gained more (124, then 100), but would end a transfer target's turn early.
- Counting only a responsive waiter's queue time in a burst too, and spacing later turns by round trips: 20 and 17 lossy failures in 20,000, against 21.
- Raising the counter at once on a tie: no measurable change.

## What remains

The 30 failures of the last sample were only skimmed. No cause dominates.

| Trace | Seeds; 600... are dense | Note |
| --- | --- | --- |
| A's last heartbeat reaches one member, and A fails. B wins and releases within 3 s. The standby needs that member. | 610087510, 600032053, 600076032, 600098379 | R1 allows no grant, and the checker counts the member. A renewal could replace a record with a lower counter, but safety would then need a new proof. |
| Both acceptors of a pod are wiped, and have only each other as seeds. They refuse for 3.5 s, until the push, while a third member fails. | 615010792 | The simulator records no blockage, because their cell has a reachable majority. |
| A new term rests on a bare majority while another owner's record blocks the rest, and one of its members fails. | 615072077 | Extending the first grant before reporting it would cover the records that are known by then. Not tried. |
| Several dead or half-connected waiters precede the standby, sometimes after a `Transfer` has waited 300 to 500 ms for one. | 613032771, 614006348, 614039315, 600062641, 600068265, 600077781 | The checker excuses no candidate whose links to a majority are blocked one way, although it gets promises and proposes. |
| Candidates with delays of seconds each block the volume for a first grant of 3 s. | 600027126 | |
| A round trip or a timeout outlasts its fault. | 600013047, 600029307, 600054438, 600087210 | |

With 8 candidates the takeover lag's p99 was 609, 848 and 3,491 ms on three seeds, against 325 to 346 ms with 2. The first was traced, and had next to no contention.
Contested first grants needed twice the datagrams with group renewals, and proposes waited up to 200 ms for the window.
