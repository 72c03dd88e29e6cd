# Bug 324: a starting copy combines one directory's generation with another's data

- **Found by:** an independent tester (a model).
- **How it showed:** While `strace` delayed the open of `data` by 1 s, the directory's symbolic link was redirected to a stale directory of the volume. The copy became primary, served zeros and overwrote the intact copy. The same swap before the start lost nothing.
- **Cause:** The example opens `data` and `data.identity` by path after `replica.Open`, and never compares their directory with the locked one.
- **Fix:** The rule of [bug 325](bug-325-linked-generation-stored-elsewhere.md): the example opens its files with `Copy.OpenFile`, relative to the locked directory.
- **Test:** `examples/replicated-volume`: `TestCopyRefusesDirectorySwappedDuringStart`, `TestStateFilesStayInLockedDirectoryAfterItsReplacement`.
- **Cost:** None.
