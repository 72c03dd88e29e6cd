# Bug 992: a secondary with a write of a skipped term was overwritten

- **Found by:** an independent tester (a model).
- **How it showed:** The primary's disk was rolled back to before a term with one acknowledged write. The secondary that returned with that write was overwritten, although the guide promises an error.
- **Cause:** `Term.hasDiverged` requires a known acknowledgment of the skipped term. A secondary learned it only with the next write or update, and did not sync it.
- **Fix:** Before the first write of a term returns, each other member stores and syncs its acknowledgment.
- **Rejected:** To count a write that is only begun would refuse a copy after an ordinary crash during the first advance of a term.
- **Test:** `TestReturningSecondaryKeepsOnlyWriteOfSkippedTermAfterPowerLoss` in `replica`, with a mutant.
- **Cost:** One more call and one sync on each secondary in the first write of a term. Since [bug 1023](bug-1023-rollback-of-last-write.md), every write has them.
