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

## Open

- A grant that comes late has only 1.75 s left, and with a backlog its renewal is sent about twice. Overflow thus loses up to 40 leases with about half of the seeds.
  A higher minimum that still admits a round trip of 1.6 s lost none with six seeds. It needs the new lifetime to pass `overload-handovers`, and that pair was not tried.
- Grants miss twice the time of their bytes, which is 4.3 s in Fleet. An expired term costs a release and a prepare at five members, more than the election itself,
  and the last holder competes with a standby whose propose is queued.
