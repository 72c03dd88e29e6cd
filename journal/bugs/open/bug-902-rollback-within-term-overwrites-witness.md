# Bug 902: a rollback within one term overwrites the copy with the lost writes

- **Found by:** an independent tester (a model), in the fix of [bug 277](../fixed/bug-277-data-file-overwritten-in-place.md). `d0ca6e42` has it too.
- **How it shows:** While `a` is down, the device of `b` is rolled back to a snapshot from the last term with a write, and `b` acknowledges a write ([bug 810](bug-810-rollback-without-witness.md)). When `a` returns, its later writes are overwritten.
- **Cause:** `Term.hasDiverged` compares terms, and `b` has skipped none.
- **Why no check of the state can fix it:** These two histories leave equal disks.
  1. The client writes 1 and then 2 to a block, and `b` is rolled back to between the writes.
  2. The client writes 1 twice, and a write of 2 reaches only `a`. A power loss of both servers takes each unsynced write counter back by one write.

  In the second, no acknowledged write is lost, and `a` must be resynchronized without an operator. To refuse it would leave the busy volumes degraded after an ordinary power loss, in order to guard a restore that the guide forbids.
- **What could fix it:** A sync of the write counter after each write on every copy, which adds a sync to the latency of every write. Or a store that saves each block before a resynchronization overwrites it. Neither was built.
- **Test:** `TestReturningCopyKeepsWritesAfterRollbackWithinTerm` in `replica`, which is expected to fail. `TestInterruptedWriteIsDiscardedAfterPowerLossOfBothCopies` is the second history.
