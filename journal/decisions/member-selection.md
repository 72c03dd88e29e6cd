# Which members a request goes to

## Problem

Every request went to all five members, although three decide. That cost in three places:

- Holding leases costs only datagrams and wake-ups. In the full fleet, 70% of all steady datagrams were group renewals and their replies.
- A server's fan-out grew with the number of pods, because each pair of pods has its own cells.
- An acceptor on a 1 Mbit/s link got 139 kB in half a second of a takeover, for a link that carries 62. The server on the same host lost young leases.

## Options

| Design | Outcome |
| --- | --- |
| Records on a fixed majority only | Not built. It would also save 40% of the memory, but one acceptor with a broken clock could then give a rival a majority at any time, and each acceptor failure would need a refill. |
| A rotating majority; no member is skipped twice | Chosen, `d19f773`. 3 datagrams per tick for 5 with one cell. With 20 overlapping cells per pod the greedy choice saves only about a quarter. |
| Remote members with few terms lapse | Chosen with it. Refilling fewer than 64 terms is cheap. |
| Takeovers leave out slow members | Chosen, `6034f6d`. |
| The early prepare and the propose go to a bare majority | Built (`f216990`) and dropped. Proposes fell from 96,000 to 74,000 datagrams in `rack-failure`, but the largest lag rose from 205 to 361 ms. |
| A byte pacer per server | Not built. Loss and delay do not tell a narrow link from a dead cell or a busy CPU, so it could throttle a healthy server. A drain exceeds 1 Mbit/s however it is paced. |

## Gains on narrow links

One rack of `scenarios/narrow-links.yaml` has 1 Mbit/s per host while another rack loses power. Simulator, one run each.

| Change | Queue of 40 ms: lost leases, lag p99 | Queue of 500 ms |
| --- | --- | --- |
| Before | 1, 792 ms | 10 and 8 late grants, 2,444 ms |
| Skip members that answer 20 ms later than a majority | 7, 714 ms | 11, 2,555 ms |
| Also those whose least round trip is twice a majority's | 4, 696 ms | 3, 2,349 ms |
| Judge loss per acceptor; steps of R7 on grids of up to 800 ms | 0, 620 ms | 0, 1,274 ms |
| A first grant follows the latest round trip, and other fixes | 0, 634 ms | 0, 1,026 ms |

The first `slow-links.yaml`, with four gray faults at once, passes again. Draining a rack through such links still fails:
about 1,750 of 4,160 handovers take more than 1 s and 61 young leases are lost with the short queue, 780 and 19 with the long one.

## What went wrong

- Loss was first judged per cell, by retransmissions. A dead member causes one, so the shortcuts were off for 30 s in exactly
  the failure that needs them. An acceptor is now lossy when it answers a later request than the first unanswered one.
- R8 takes 2% of a sample's age off each record, so a member that had been skipped held for 60 ms less than the others. The
  deadline follows the shortest record and a takeover may wait for the longest, which would have put the lag above 250 ms. The
  others are now asked for that much less.
- With two records expired early and one member dead, an early prepare was neither blocked nor granted, and stayed open. A
  silent member now counts as blocking once the answers tell when a majority is free.
