# Bug 400: a new term's `HasStandby` turned false for a live standby

- **Found by:** an independent tester (a model).
- **How it showed:** With 2,000 volumes and 10% loss, a new holder and a live standby reached different majorities. `HasStandby` was false for up to 15 s, in 6 of 8 runs.
- **Cause:** A regression of the fix of [bug 363](../fixed/bug-363-closed-standby-returns.md). Acceptances that disagreed counted as a dispute, so all new terms checked the standby on one tick. Each check that timed out hid it.
- **Fix:** That rule is reverted. Only a retraction or a failed check starts a dispute (S8).
- **Test:** `test/protocol`: `TestNewTermKeepsReportingLiveStandby`.
  On real processes all leases report the standby within 2 s, and keep doing so, in three runs.
- **Cost:** The open part of bug 363 lasts about 30 s again, instead of 4 s.
