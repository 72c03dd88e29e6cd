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
