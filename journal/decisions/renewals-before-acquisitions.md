# Renewals before acquisitions

## Problem

After a partition of every rack, a re-election on narrow links ended new terms. `fleet-reelection-low-bandwidth` has only 64 servers and passes, so we
used four variants: a partition of 11 s, and then links that are limited both ways.

| Name | Servers, acceptors | Volumes | Links, queue | Simulated: lost leases, late grants |
| --- | --- | --- | --- | --- |
| Fleet | 320, 14 | 160,000 | 4 Mbit/s, 200 ms | 4,184, 69,666 |
| Five links | 80, 5 | 40,000 | 4 Mbit/s, 200 ms | 11, 155 |
| Small | 40, 5 | 10,000 | 1 Mbit/s, 200 ms | 200, 747 |
| Overflow | 80, 5 | 12,000 | 1 Mbit/s, 500 ms | 346, 5,175 |

A log of each expiry, and a count of the bytes by entry kind, showed two causes.

- In Small and Overflow, 95% of the lost terms had moved. One undecided or failed attempt made all terms of its group move at their first renewal (R7). Each then needed a
  request of its own at a majority, through the full queue. In Small there were as many such renewals as proposes.
- Locates were a quarter of what the acceptors were sent. A server's watches yielded only to a backlog for *timely* peers, and behind a shared queue no peer is timely.
  Without any lookups, the prototype's Overflow had 40 late grants instead of 4,546.

## Changes

Each row includes those above it, unless it says otherwise. The figures are lost leases and late grants, with seed 1.

| Change | Gain |
| --- | --- |
| While the channel is congested, such a group is renewed in place, for no more than a first grant | Small: 0, 173. Overflow: 142, 3,572 |
| An overloaded server asks for the long first grant | Small: 0, 126. Overflow: 177, 3,163, which is within the spread |
| Its watches yield | Overflow: 5, 777 |
| A contested group closes at its first grant, and is renewed when its last attempt wins (bug 59) | By itself: 50 terms survive a stall of 2 s just after their handover |
| Without congestion, an early renewal waits for another datagram only with 6 s left, not 2 s (bug 59) | By itself: with four cells, a term of 2.5 s or more has at least 6.7 s left, not 3.9 s |
| A server whose requests all fit their datagrams may raise the base round trip (bug 375) | By itself: see that bug |

The limit of a first grant keeps R7's bound for a server that crashes. But the record of a failed attempt now lasts until its release arrives or the congestion ends.

| Real processes, Small | Before: lost leases, late grants | After |
| --- | --- | --- |
| Seeds 21, 22 and 23 | 37, 287; 49, 145; 7, 86 | 0, 0 in each |

The pairs ran at the same time on four CPUs, and the later build also has that day's changes to lookups. Five links had 15 late grants before and none after, in one run each.
Fleet was only simulated. With seed 1 it loses no lease and has 21,504 late grants, and the lag p99 falls from 19.6 to 10.4 s.

## What failed

| Rule | Result |
| --- | --- |
| A renewal that overdraws the window carries at most 256 bytes of other work | Overflow lost 14 instead of 142. But `overload-handovers`, whose limit is the packet rate, lost 53 instead of 0. |
| An urgent renewal leaves despite a backlog and a datagram in flight | Overflow lost none with eight seeds, and `overload-handovers` 367 to 1,076. |
| Behind a queue, a grant needs four round trips of time left | Overflow lost 1 lease in 14 runs. `overload-handovers` had 510 vacant volumes 5 s after its load, where 120 are allowed. |
| The same with three round trips, or with a new lifetime for the attempt | `overload-handovers` passed, and a retry storm on saturated cores lost 0 to 27 leases instead of 465. But nothing is granted while the round trip exceeds 0.85 s: over 2,600 volumes stayed without a primary. |
| 32 or 64 attempts per cell behind a queue; releases of expired terms last | No gain |
| Watches yield whenever the window is reduced | One slow rack made 2.4% of all lookups unknown. Most of the last eight answers must now be late. With 32 answers the yield began too late. |

## A lost first renewal

Overflow still lost leases with about half of the seeds. A log of each lost term's renewals showed one pattern. The grant came with 1.8 to 2.3 s left, at a round trip of 0.5 to 1 s,
and only three members had the term. The full queue dropped the renewal for one of them, or an earlier datagram that it waited for (N3). The loss timeout then took 1.3 to 2 s.

Further datagrams help where bytes are scarce, and harm where packets are, as in `overload-handovers`. A server cannot tell the two apart, but the first need is short, and the second lasts.

| Rule | Overflow: seeds with a loss, lost leases | `overload-handovers`: lost leases at 400, 340 and 280 packets a second |
| --- | --- | --- |
| None | 7 of 16, 72 | 0; 0, 0; 47, 64 |
| A late peer gets a small urgent datagram after a fifth of a round trip | 1 of 20, 1 | 62 to 403 with eight seeds |
| After a third, if a term has under 2 s left | Not run | 103 to 384 with eight seeds |
| After half of one | 2 of 20, 3 | 0 with eight seeds; 0, 3; 32, 234 |
| After a whole one | Not run | Not run; 0, 0; 49, 276 |
| After a quarter, if a term has under 2 s left, from a budget of 16 that gains one a second | 3 of 20, 13 | 0 with four seeds; 0, 0; 8, 122 |
| **The same, only in a mass change and with a loss timeout of 1 s or more** | 0 of 12; with fresh seeds 1 of 9, 3 | 0 with its own seed |
| In an overload, a grant with too little time left is proposed again, with a new lifetime | 7 of 16, 88 | 0; 0, 0; 45, 64 |
| That and the budget together | 2 of 20, 7 | Not run |

The budget was kept, because the rules without it are close to the collapse. The last row is within the spread, so the further propose was not.
Without its last two conditions, it made one handover late in `TestLookupsLeaveRoomForLeasesOfMajorityOnNarrowLinks`, and one in `fleet-reelection-low-bandwidth`.

## Open

- A term at a bare majority, with 1.8 s left and a round trip of 1 s, still ends if the queue drops each renewal of the first 0.8 s for one member.
- Grants miss twice the time of their bytes, which is 4.3 s in Fleet. An expired term costs a release and a prepare at five members, more than the election itself,
  and the last holder competes with a standby whose propose is queued.
