# Bug 902: a rollback within one term overwrites the copy with the lost writes

- **Found by:** an independent tester (a model), in the fix of [bug 277](../fixed/bug-277-data-file-overwritten-in-place.md). `d0ca6e42` has it too.
- **How it shows:** While `a` is down, the device of `b` is rolled back to a snapshot from the last term with a write, and `b` acknowledges a write ([bug 810](../open/bug-810-rollback-without-witness.md)). When `a` returns, its later writes are overwritten.
- **Cause:** `Term.hasDiverged` compares terms, and `b` has skipped none.
  The write counters could not show it, because a power loss lowered them as a rollback does.
- **Fix:** Each copy syncs its counter before it answers a write, and concurrent writes share that sync. A term's first advance records the last write that it has inherited in `replicaSet.LastSequences`.
  A returning copy that knows a later acknowledgment of that term is refused. Nothing is recorded from a counter whose first block was damaged, or that an earlier release wrote.
- **Rejected:** A limit that is synced once for many writes hides that many. To save each block before a resynchronization needs the store's help, and unlimited space.
- **Test:** `TestReturningCopyKeepsWritesAfterRollbackWithinTerm` in `replica`. `TestReturningCopyIsResynchronizedWithoutRollback`, `TestInterruptedWriteIsDiscardedAfterPowerLossOfBothCopies` and
  `TestEveryCurrentCopyTakesOverAfterRandomDiskFaults` require that no power loss needs an operator. The second now loses only unsynced changes. Each part has a mutant.
- **Cost:** One more sync in each write on each copy, and one at the end of a resynchronization. In three alternating runs on a loaded machine, the example's median write
  of 4 KiB went from 3.3, 4.6 and 8.2 ms to 3.8, 5.1 and 12.4 ms, and its servers' CPU time per write rose by 14, 14 and 28%.
  [Bug 1023](bug-1023-rollback-of-last-write.md) covers the last write.
