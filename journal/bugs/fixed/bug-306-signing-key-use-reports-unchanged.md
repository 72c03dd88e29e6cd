# Bug 306: `signing-key use --json` reported no change after it replaced the signer

- **Found by:** an independent tester (a model).
- **How it showed:** The command committed a version and printed `"changed":false`.
- **Cause:** A regression: `Recommit` returned the result of a push, which never sets `IsChanged`.
- **Fix:** `Recommit` sets it. The other callers of `pushOnce` commit nothing.
- **Test:** `internal/membership/reconfig`: `TestRecommitReportsChange`.
- **Cost:** None.
