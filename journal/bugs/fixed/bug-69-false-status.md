# Bug 69: `status` said false things

- **Found by:** an independent tester (a model).
- **How it showed:** `status` said "ok" with 500 of 502 volumes frozen. It listed working cells as without a majority. With an outdated key, `status`, `explain` and `ok-to-stop` blamed a healthy cluster.
- **Cause:** Acceptors kept nothing about expired leases. An acceptor that was catching up in one cell counted as absent in all. A rejected key counted as an unreachable acceptor.
- **Fix:** The [census](../../decisions/census.md) reports volumes that lost their primary, and the output says which volumes it cannot know. An acceptor reports the cells in which it has caught up, for `status`, the page and the cell alerts. If the members that accept the key are no majority of some cell, the commands name the key and give no verdict.
- **Test:** `test/operations`: `TestVolumesWithoutPrimaryAreReportedUntilTaken` and the first three tests of `status_test.go`.
- **Cost:** None.
