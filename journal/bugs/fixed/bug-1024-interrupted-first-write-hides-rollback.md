# Bug 1024: a restart during the first write after a rollback hides the rollback

- **Found by:** an independent tester (a model), in the fix of [902](bug-902-rollback-within-term-overwrites-witness.md).
- **How it shows:** As in 902, but the rolled-back primary restarts during its first write. The returning copy lost 20 of 20 acknowledged writes.
- **Cause:** A write raises `Begun` to the new term before the advance stores `LastSequences`. Only memory had the inherited write in between.
- **Invariant:** After a crash at any point, a copy with a complete counter knows its last write in the term of its stored generation. That is `Begun` while
  `Begun` is in that term, and sequence 0 before. The block that moves `Begun` to a later term has it too, and `LastSequences` has it from the advance on.
  A counter is complete before the copy stores a generation.
- **Fix:** The counter has the inherited write after each record ([1030](bug-1030-torn-counter-hides-rollback.md)). Writes and updates carry it, so a secondary of the interrupted term keeps it too.
- **Rejected:** To store `LastSequences` before the first write takes another sync in each term, and covers no secondary.
- **Test:** `TestDivergenceCheckIsExactAtEveryCrashPoint` in `replica` enumerates 3 snapshots and 12 crash points, with and without a power loss of the counter.
  It also requires that no copy is refused without a rollback. `TestSecondaryKeepsInheritedWriteOfInterruptedTerm` has three copies.
- **Cost:** One more field in each mirrored write and update. A primary of `d0ca6e42` sends none, so its secondaries record nothing for its predecessor.
