# Bug 46: under its systemd unit, an acceptor stored only its first map

- **Found by:** a review of the release `27295ca` on real processes (a model).
- **How it showed:** A change never passed its barrier, and `status` said "ok", as it did with a full disk.
- **Cause:** Replacing a file called `chown`, which the unit's system call filter denies. The error was only logged.
- **Fix:** The acceptor's files are replaced without `chown`. A failed write is repeated, and shows in `status` and the metrics.
- **Test:** `test/operations`: `TestUnitsRunTheirDaemons`, `TestHealthReportsShowFullStateDirectory`.
- **Cost:** None.
