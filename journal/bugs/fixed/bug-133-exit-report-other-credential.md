# Bug 133: `release-exited` reported success with another server's credential

- **Found by:** an independent tester (a model).
- **How it showed:** It exited with 0 and released nothing. It was never released.
- **Cause:** Acceptors drop such an entry and still reply.
- **Fix:** `ReleaseExited` compares the last owner with its credential first.
- **Tests:** `TestExitReportNeedsCredentialOfLastOwner`, `TestReleaseExitedRefusesCredentialOfAnotherServer`.
- **Cost:** None.
