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

These options were calculated, and none was built:

| Option | Result |
| --- | --- |
| Open the new sessions beforehand | `4r` fits up to about 68 ms; the promise is 100 ms. |
| Renew in the old configuration, up to `max_lease_duration` after the change | Safe, but gains at most one interval when that equals the lease, as it does by default. |
| Renew in the old configuration for a grace period | Enough, but the barrier (C3) must count from the end of that period, or two holders can overlap. That changes the safety argument, and what an acceptor reports as stored. |
