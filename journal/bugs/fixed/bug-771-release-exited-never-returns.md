# Bug 771: `ReleaseExited` stopped sending, and kept waiting

- **Found by:** an independent tester (a model).
- **How it showed:** After 12 s without UDP, `release-exited --timeout 40s` waited 28 s more, and failed.
- **Cause:** The report ended when the records had expired, without telling its caller.
- **Fix:** It then completes. That instant now includes the drift margin.
- **Test:** `TestExitReportWithoutRepliesEndsWhenRecordsHaveExpired`.
