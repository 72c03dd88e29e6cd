# Bug 421: a standalone fence stores its token in a directory that has been replaced

- **Found by:** an independent tester (a model), with a separate process that uses `replica.OpenFence`. It is a regression of `582f59b`, the last fix of [bug 325](bug-325-linked-generation-stored-elsewhere.md).
- **How it showed:** After token 6, the running fence's directory is copied, and the copy permanently takes its path, by a rename or a symbolic link. A write with token 7 succeeds.
  After a restart, a late write with token 6 overwrites it, in 6 of 6 runs. `427732d` refuses it, as does `582f59b` without the copy. If the original directory is deleted, token 7 fails instead.
- **Cause:** The fence stores through its descriptor, and the next process loads by path. Nothing checked that the path still names that directory, as `examples/replicated-volume` does for its data ([bug 276](bug-276-replaced-data-file.md)).
- **Fix:** After each store, the fence compares its path with its descriptor, and `OpenSession` fails if they differ. So a token is accepted only if both name the file that has it.
- **Test:** `replica`: `TestFenceKeepsTokenAfterPermanentDirectoryReplacement`. The test of bug 325 now expects that error while the directory is replaced, and success afterwards.
- **Cost:** By reasoning, two `stat` calls per new token. After a move, new terms are refused until the process opens the fence again.
- **Review:** An independent tester (a model) found that the changed test of bug 325 passes with a fence that stores by path, because it repeats token 7. `TestFenceStoresNothingInReplacingDirectory` fails with that mutant.
  The same review found [bug 435](bug-435-linked-data-hides-replaced-directory.md) and [bug 436](bug-436-relative-fence-needs-absolute-path.md).
