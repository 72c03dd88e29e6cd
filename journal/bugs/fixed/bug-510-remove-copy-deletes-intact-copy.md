# Bug 510: `remove-copy` deletes the only intact copy

- **Found by:** an independent checker (a model), by reading.
- **How it showed:** After the command, a read of the remaining copy failed its checksum, and no copy was left for the repair.
- **Cause:** A current copy can have damaged sectors that nothing has read yet.
- **Fix:** The command first reads the whole volume on the primary, which repairs it from the copy that is to be removed. It fails if a sector cannot be repaired.
- **Test:** `TestRemoveCopyFirstRepairsTheRemainingCopy` in `examples/replicated-volume`. It failed before the fix.
