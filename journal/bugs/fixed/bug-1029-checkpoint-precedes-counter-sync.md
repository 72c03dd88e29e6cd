# Bug 1029: a resynchronized copy refuses its intact peer after a power loss

- **Found by:** an independent tester (a model), in the fix of [1024](bug-1024-interrupted-first-write-hides-rollback.md), which caused it.
- **How it shows:** Without a state file, `a` resynchronizes the rolled-back `b` in a term with no write. `b` loses power, takes over, and refuses `a` as diverged.
  It takes a file system on which `sync_file_range` has no effect, such as overlayfs.
- **Cause:** `syncBegun` skipped every position with sequence 0, so the checkpoint cleared `IsRolledBack` while the disk had the snapshot's counter.
- **Fix:** `syncBegun` has no such exception. Only the primary's advance skips the sync of a complete counter, because no resynchronization changes its data.
- **Test:** `TestLastWriteSurvivesEverySubsetOfBlocks` in `replica`.
- **Cost:** Without a state file, a secondary syncs its counter once in a term that has an advance or a checkpoint before its first write.
