# Bug 159: a backup made of hard links passed as the original store

- **Found by:** an independent tester (a model), while trying to break the fix of bug 89.
- **How it showed:** By reading: a hard link keeps the inode and the birth time, so the backup still matched its `map.store.origin` after later commits.
- **Cause:** The record was replaced by a rename, which left the backup's copy valid.
- **Fix:** The old record is emptied first.
- **Test:** `internal/membership/mapstore`: `TestFileStoreNoticesBackupOfHardLinks`.
- **Cost:** None. A commit by an account that may not write the old record leaves it valid.
