# Bug 1200: a failed or interrupted first sync counts as a complete counter

- **Found by:** an independent tester (a model), by reading the fix of [1025](bug-1025-snapshot-before-first-write.md). Only unit tests have shown it.
- **How it showed:** A copy's first sync of its counter fails, or its process crashes during it. The copy then advances as the primary without that sync, so a snapshot from before the next write hides a rollback, as in 1025.
- **Cause:** `syncBegun` kept `isComplete` after an error, and a new process loads that flag from the page cache. The advance took it as proof of a sync.
- **Fix:** A failed sync restores the flag. A primary follows the rule of a secondary, and skips the sync only if the state file's commit includes it.
- **Test:** `TestFailedSyncCompletesNoCounter` and `TestAdvanceCompletesCounterOfPrimary` in `replica`.
- **Cost:** Without a state file, one sync in a term that advances before its first write.
