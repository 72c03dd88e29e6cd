# Bug 505: a paused process blocked the controllers of its host

- **Found by:** a review of the map consensus (a model).
- **How it showed:** While a controller or a `key` command was paused with the lock on the directory of `map_file`, no other process there could store, and so publish, a version.
- **Cause:** A lock kept the file from going back to an earlier version.
- **Fix:** A writer deletes the other writers' temporary files, checks the stored version, and renames its own. A paused writer loses its file, and checks again.
- **Test:** `TestPausedSharedWriterNeitherBlocksNorRevertsAnother` in `internal/support/atomicfile`, and `TestCommitNeedsNoLockOnMapFile` in `internal/node/acceptornode`.
