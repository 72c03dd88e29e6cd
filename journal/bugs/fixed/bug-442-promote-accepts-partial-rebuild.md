# Bug 442: `Promote` accepts a partly rebuilt copy

- **How it showed:** The primary was lost during a rebuild. After `promote`, 14 of 16 MiB were wrong.
- **Cause:** A copy did not store that a resynchronization was overwriting it.
- **Fix:** The primary announces each resynchronization before it copies. A stale or empty copy stores a marker, which the checkpoint at the end clears. `Promote` and `Initialize` return `ErrRebuilding` while it is set.
- **Tests in `replica`:** `TestPromoteRefusesIncompleteRebuild`.
