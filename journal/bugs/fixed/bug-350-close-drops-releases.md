# Bug 350: `Close` dropped releases that had started

- **Found by:** an independent tester (a model).
- **How it showed:** After `StartRelease` of 500 leases and `Close`, some volumes had no primary for up to 10 s, in 10 of 44 shutdowns.
- **Cause:** `Close` stopped the event loop while releases were queued or unacknowledged.
- **Fix:** `Close` ends all ungranted claims, so that none wins meanwhile, and waits for a majority for each release. The engine counts the releases, so this covers every caller.
- **Test:** `TestCloseCompletesStartedReleases`.
- **Cost:** By reasoning, `Close` takes as long as the pending releases, and 2 s more if a cell has no majority. Held leases stay valid meanwhile. Each standby queues a withdrawal.
