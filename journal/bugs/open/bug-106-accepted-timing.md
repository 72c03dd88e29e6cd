# Bug 106: accepted timing did not keep the promises on a promised path

- **Found by:** an independent tester (a model).
- **How it showed:** With 10 s leases, a 1 s interval and 240 ms each way, no lease was granted. Nor was one with 500 ms leases and 50 ms.
  With 500 ms leases and 40 ms, a change of the cell lost every lease. The slow handovers with members at rising distances were gone with the second engine.
- **Cause:** A grant needs half of its duration left after two round trips, and that duration shrank with the interval and the lease.
- **Fix:** An interval below the default no longer shortens extensions (R7). A first grant may be five round trips long.
- **Tests:** `TestAcceptedTimingKeepsLeaseOnPromisedPath`, `TestMembersAtRisingDistancesDoNotDelayMassHandover`.
- **Cost:** With a short interval, a holder that can only send blocks its volume as long as with the default one.

## Still open: a change of the cell with leases below 1 s

`TestChangeOfCellOnLongPathKeepsLease` marks it. With the round trip `r`, a 500 ms lease has `340 ms − r` left when its next renewal leaves.
The refusal, the fetch, the sessions with the new members and the renewal take `5r`. So it needs `r` below about 55 ms.

Prototypes ran in that test, with 20 phases of the change for each round trip. The table counts the lost terms. The test only models the fetch, so the
shorter fetches and the notification are changes of that model. The sessions and the grace period are changes of the engine.

| Prototype | 60 ms | 70 ms | 80 ms | 90 ms | 100 ms |
| --- | --- | --- | --- | --- | --- |
| None | 0 | 20 | 20 | 20 | 20 |
| Acceptors announce the map at once | 0 | 8 | 19 | 20 | 20 |
| A renewal interval of 50 ms | 0 | 0 | 18 | 20 | 20 |
| Sessions with all acceptors beforehand | 0 | 0 | 20 | 19 | 20 |
| Those sessions, and a fetch of one round trip | 0 | 0 | 0 | 0 | 20 |
| The map arrives with the refusal | 0 | 0 | 0 | 14 | 11 |
| Those sessions, and the map with the refusal | 0 | 0 | 0 | 0 | 0 |
| Members accept renewals of the old epoch for 200 ms | 0 | 0 | 0 | 4 | 6 |
| The same for 500 ms | 0 | 0 | 0 | 4 | 0 |

None was kept. The only one that suffices needs heartbeats from every server to every acceptor, and a signed map in datagrams. The grace period still loses terms,
and its prototype is unsafe: the drain (M4) must count from the end of that period, or two holders can overlap.

## Still open: a new term of a 10 s lease, above 200 ms each way

An independent tester (a model) ran `map apply` and `volume move` during handovers, with 240 to 245 ms each way. Three runs on real processes lost 5, 3 and 1 terms,
`d0ca6e42` lost 1, and a run without changes none of 1,507. `TestChangeOfCellOnLongestPathKeepsNewTerm` marks it.

The cause is the same `5r`. A first grant is at most 3.5 s (R7), and the two round trips of the attempt are part of it. In the testbed, at 240 ms, the term had 2.42 s left at its grant.
A cell that changed in its first 250 ms refused the first renewal after 0.49 s. The map arrived and the sessions began at 1.45 s, and two more round trips ended just after the deadline.
No term was lost if the change came 0.5 to 4.75 s after the grant, or at 50 to 200 ms each way.

No fix was tried. A longer first grant lets a crashed proposer block the volume for longer ([bug 59](bug-59-short-first-grant.md)).
One of the tester's nine terms was 11.6 s old, and never had more than 2.3 s left. It probably shared a group with a failed attempt (R7), which was not reproduced.
