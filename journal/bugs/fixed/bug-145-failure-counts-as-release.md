# Bug 145: a volume that froze after a crash with `release-exited` was not reported

- **Found by:** an independent tester (a model), while trying to break the fixes of bugs 90 and 126.
- **How it showed:** The sole copy was killed and its exit was reported, or its disk failed. `status` said "ok" and 0 volumes without a primary.
- **Cause:** Both releases counted as deliberate.
- **Fix:** A release on proof of an exit counts as an expiry, and package `replica` marks its lease as failed.
- **Test:** `test/protocol`: `TestReportedExitCountsAsExpiry`.
- **Cost:** None.
