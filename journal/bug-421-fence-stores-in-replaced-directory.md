# Bug 421: a standalone fence stores its token in a directory that has been replaced (open)

- **Found by:** an independent tester (a model), with a separate process that uses `replica.OpenFence`. It is a regression of `582f59b`, the last fix of [bug 325](bug-325-linked-generation-stored-elsewhere.md).
- **How it shows:** After token 6, the running fence's directory is copied, and the copy permanently takes its path, by a rename or a symbolic link. A write with token 7 succeeds.
  After a restart, a late write with token 6 overwrites it, in 6 of 6 runs. `427732d` refuses it, as does this build without the copy. If the original directory is deleted, token 7 fails instead.
- **Cause:** The fence stores through its descriptor, and the next process loads by path. Nothing checks that the path still names that directory, as `examples/replicated-volume` does for its data ([bug 276](bug-276-replaced-data-file.md)).
- **Considered, but not tried:** After each store, compare the path with the descriptor, and fail `OpenSession` if they differ. The test of bug 325 expects success there.
- **Test:** `replica`: `TestFenceKeepsTokenAfterPermanentDirectoryReplacement`, marked as expected to fail.
