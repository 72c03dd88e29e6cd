# Bug 435: a copy with a linked data file stores its generation in a directory that has been replaced

- **Found by:** an independent tester (a model), on real processes, through NBD. It is the fault of [bug 421](bug-421-fence-stores-in-replaced-directory.md) in a `Copy`, which that fix left out.
- **How it showed:** `data` is a symbolic link, which `docs/replicas.md` permits. The idle primary's directory is duplicated with `cp -a`, and the identical duplicate permanently takes its path. The primary keeps running.
  Later the secondary crashes, the primary acknowledges a write alone, and both copies restart.
  - If the cell has restarted too, a read returns the old data, and both data files lose the write, in 3 of 3 runs. That breaks P9.
  - Otherwise both copies are stale, and the volume freezes, in 2 of 2 runs.
  - Both cases pass without the replacement. With a regular data file the primary exits, and nothing is lost.
- **Cause:** A `Copy` stores through its descriptor, and the next process loads by path. The check of [bug 276](bug-276-replaced-data-file.md) compares only the data file, to which both directories link. Unlike in [bug 277](bug-277-data-file-overwritten-in-place.md), nothing returns to an earlier state.
- **Fix:** `storeValue` makes the comparison of bug 421, so it follows every store of a `Copy` too.
- **Test:** `examples/replicated-volume`: `TestGenerationSurvivesDirectoryReplacementWithLinkedData`. `TestStateIsStoredInLockedDirectoryAfterItsReplacement` now expects the error, and keeps its checks of both directories.
- **Cost:** By reasoning, two `stat` calls per store. A copy whose directory has lost its path fails its next store, like one with a failed disk.
