# Seeing servers and volumes without a primary

Problem: with 500 of 502 volumes frozen, `status` said "ok" and the page was green, because both knew only the acceptors. `ok-to-stop`
likewise approved a restart when the admin host reached every member but a holder did not.

## Counts from groups

A session names its server and a group knows its size, so an acceptor counts leases without reading records. The event loop copies 1,024
entries of each table per task, in 43 to 45 us (`BenchmarkCensusPage`). With the rows allocated on the loop, that task took 0.5 to 1.1 ms.

No single member is right: a new term reaches two of five only with the next heartbeat, and a member that is cut off sees everything expire.
Each count is therefore the third highest of five. The first test expected all 500 vacant volumes at every acceptor, and failed in two of three runs
until it waited for that heartbeat. Counts are compared, not keys, because keys grow with the outage. The members therefore
[compare their entries](../bugs/fixed/bug-207-status-counts-minority-expirations.md) in the background.

## Remembering expiries

The [inventory](inventory.md) has since replaced this design.

| Option | Result |
| --- | --- |
| Count the free records that have waiters | Misses a volume without a standby, which is the case that stays frozen. Not built. |
| Keep expired records, and scan them | A slot has no cell, and each scrape reads the whole table. Not built. |
| A separate log of keys, cleared by the next term's first renewal | Chosen. 0.38 to 0.58 us and 85 allocated bytes per takeover and acceptor (`BenchmarkExpiryLog`); nothing per later group renewal. |

An acceptor cannot tell a frozen volume from one that was deleted after its server crashed, so the log forgets after an hour. For the same reason
`status --wait` ignores vacancies: one such volume would block every runbook for that hour.

Wrong guess: that only expiries matter. When an agent's client died, the agent released its 500 leases, and `status` still said "ok". That
release now carries the expiry flag too (`Lease.MarkFailed`), which changes no vote. It forgoes the one-entry release of a group, which has no such flag.

## Members that a holder does not reach

A member is unreached if the server renews with a majority, and the member either has not heard it or has none of its leases in that cell. The
second test finds blocked replies, and applies only to groups older than one heartbeat. Majorities are checked per holder: discounting a member
for everyone would make three holders that each miss a different member look like a lost cell.

## Cost of a survey

With 4,000 servers, 100 acceptors and 2 million leases, `status` used 1.0 CPU-second when each response was decoded by its own goroutine, and 0.6 to 0.7
with one goroutine, in a later run on a less busy machine. The page runs that survey inside an acceptor, so its cache time grows with the fleet.
