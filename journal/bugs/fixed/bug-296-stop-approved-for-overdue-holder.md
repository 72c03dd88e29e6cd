# Bug 296: `ok-to-stop` approved while a partly partitioned holder missed a heartbeat

- **Found by:** an independent tester (a model), on real processes.
- **How it showed:** A holder without paths to two of five members paused for 4.3 s. `ok-to-stop --wait` approved the stop of a third member, and 50 of 50 leases expired.
- **Cause:** The survey ignored the paths of a holder whose leases were live but overdue.
- **Fix:** Every lease that may be live at a majority counts, and a member that does not hear its holder does not. The refusal names the overdue servers.
  `status` reports no member as cut off for such a holder, which may have crashed.
- **Test:** `internal/node/control`: `TestOverdueLeasesBlockStopUntilExpiry`.
- **Cost:** A crashed holder blocks stops in its cells from its missed heartbeat to its leases' expiry, about 6 s with the default timing (reasoned).
