# Bug 486: a snapshot from during a rebuild or the last write passes for current

- **Found by:** an independent checker (a model), by reading.
- **How it showed:** A directory that was restored beside a current state file became primary with 7 of 8 blocks missing. In three other cases, a restored copy that lacked the last acknowledged write answered reads, although a copy with that write ran.
- **Cause:** The write counter did not describe the data. A resynchronization changed the data without raising it, a secondary raised it before its write, and no secondary learned that the last write was acknowledged.
- **Fix:** The counter also counts checkpoints, and a load discards those that it does not cover. A secondary raises it after its write. The periodic test of a session carries the last acknowledged position.
- **What remained:** If the primary fails before that message, the last writes look like interrupted ones. That is [bug 506](bug-506-snapshot-during-last-write.md).
- **Test:** `TestSnapshotOfIncompleteRebuildIsRebuiltAgain`, `TestSnapshotOfSecondaryDuringLastWriteYieldsToPrimary` and `TestSnapshotDuringLastWriteYieldsToSecondary` in `replica`. All failed before the fix.
