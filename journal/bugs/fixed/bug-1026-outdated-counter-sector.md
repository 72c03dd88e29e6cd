# Bug 1026: an outdated sector of the write counter makes an intact copy need an operator

- **Found by:** an independent tester (a model), in the fix of [902](bug-902-rollback-within-term-overwrites-witness.md), which caused it.
- **How it shows:** While `a` is down, the disk of `b` returns an old first sector of `counter`. `b` has all data, and refuses `a` as diverged.
- **Cause:** Only that sector had the last write, so package `replica` saw the files of a rollback.
- **Fix:** Each sync of `Begun` also writes a third block, and the highest value counts. Old versions of both blocks still look like a rollback.
- **Rejected:** To write the second block instead would let a power loss during any write tear both, and lose the floor.
- **Test:** `TestOutdatedCounterBlockIsNoRollback` in `replica`.
- **Cost:** One more block in the counter's sync, and 4 KiB for each copy. A file system that refuses that block leaves the copy without this protection.
