# Bug 1002: a lookup on the admin host confirmed that host's backup

- **Found by:** an independent tester (a model), after the fix of [bug 972](bug-972-recovery-after-acceptor-restart.md).
- **How it showed:** `volease lookup` ran during a recovery whose backup predated a running pod, and 5 of 5 volumes had two primaries. An idle server confirmed the backup too.
  By reading, so did a server of another chain, and the later version of a server that the backup denies was ignored.
- **Cause:** Every authenticated report counted, and a report named no chain.
- **Fix** ([decision](../../decisions/confirmed-recovery.md)): Only a client that acquires leases sends its map's hash, and only a hash in the acceptor's chain confirms.
  The version of every report is recorded, whoever sends it.
- **Test:** `TestRecoveryNeedsConfirmationAndNoLaterVersion` and `TestVersionReportCountsOnlyForAuthenticatedServer`.
- **Cost:** Without an intact acceptor, a storage daemon must run.
- **What remains:** A server of `d0ca6e42` sends nothing to a new address after its start. It can neither confirm there, nor refuse what an outdated server confirms
  ([bug 822](../open/bug-822-false-recovery-statement.md)). The error and the runbook now ask for its upgrade.
