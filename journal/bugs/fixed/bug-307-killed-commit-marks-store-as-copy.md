# Bug 307: a command that was killed in its commit made the store count as restored

- **Found by:** an independent tester (a model).
- **How it showed:** `map apply` was killed, and then a majority was lost. `map apply --off --force` refused with "was copied or restored".
- **Cause:** `File.Swap` renamed `map.store` before it recorded the new file's identity in `map.store.origin`.
- **Fix:** Before the rename, `Swap` writes that identity to `map.store.origin.pending`. Whoever locks the store next updates `map.store.origin`
  if the store matches that record, and then truncates and deletes the record. A copy has another inode, and does not match.
- **Test:** `internal/membership/mapstore`: `TestInterruptedSwapKeepsOnlyOriginalStoreOriginal`.
- **Cost:** By reasoning: two more `fsync` calls per commit.
