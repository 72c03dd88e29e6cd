# Bug 100: a server that hung or abandoned a volume won it back

- **Found by:** an independent tester (a model).
- **How it showed:** The volumes never moved to the standby. With the second engine this remained only for a server that competes with `TryAcquire` after `Abandon`.
- **Cause:** The last holder now waits behind the standbys (S3), but a try does not wait, and the server's own record counted as free.
- **Fix:** For 3 s after a term, a member answers the last holder's try with "busy" if another live server waits.
- **Tests:** `TestServerThatStopsRenewingYieldsToStandby`.
- **Cost:** Such a try gets `ErrHeld` even if the standby then fails.
