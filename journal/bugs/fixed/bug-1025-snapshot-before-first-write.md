# Bug 1025: a snapshot from before the first write hides the rollback

- **Found by:** an independent tester (a model), in the fix of [902](bug-902-rollback-within-term-overwrites-witness.md).
- **How it shows:** As in 902, with a snapshot from between `add-copy` and the volume's first write. The returning copy lost 20 of 20 acknowledged writes.
- **Cause:** Only the sync of a write marked a counter as complete, against the invariant in [1024](bug-1024-interrupted-first-write-hides-rollback.md).
- **Fix:** An advance and an update sync an incomplete counter, also without a write.
- **Test:** `TestDivergenceCheckIsExactAtEveryCrashPoint` and `TestAdvanceCompletesCounterOfPrimary` in `replica`.
- **Cost:** One sync for each copy, after its creation or upgrade.
