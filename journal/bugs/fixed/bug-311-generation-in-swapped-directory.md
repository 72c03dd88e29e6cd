# Bug 311: a primary stored its next generation in a directory that had replaced its own

- **Found by:** an independent tester (a model).
- **How it showed:** The primary's directory was swapped while a write waited for a paused secondary. An earlier directory of that copy then passed for current, and its old data overwrote the intact copy. With an empty directory, both copies stayed stale.
- **Cause:** The data file was open, but the generation and the fence were stored by path. The check of [bug 276](bug-276-replaced-data-file.md) cannot be atomic with that write.
- **Fix:** A copy stores its files through the descriptor of the directory that it has locked.
- **Test:** `replica`: `TestStateIsStoredInLockedDirectoryAfterItsReplacement`.
- **Cost:** If the swap follows an advance, the volume waits until the original directory is restored.
