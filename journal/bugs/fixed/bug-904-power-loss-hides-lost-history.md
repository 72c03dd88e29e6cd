# Bug 904: a power loss hid the writes of a lost history

- **Found by:** an independent tester (a model), in the fix of [bug 277](bug-277-data-file-overwritten-in-place.md).
- **How it showed:** The target of a moved sole copy acknowledged 50 writes, and lost power. Its source became primary after a restart of the cell, and overwrote the returning target.
- **Cause:** `Term.hasDiverged` requires an acknowledged write of a skipped term, and the counter that states it was not synced.
- **Fix:** The primary syncs its counter before the first acknowledgment of each term.
- **Test:** `TestReturningTargetKeepsItsWritesAfterPowerLoss` in `replica`, with a mutant.
- **Cost:** One more sync in the first write of a term. Secondaries sync since [bug 992](bug-992-secondary-witness-is-overwritten.md).
