# Bug 507: a mirrored write hides a rollback or a rebuild

- **Found by:** an independent checker (a model), by reading.
- **How it showed:** A restored secondary got one mirrored write, and the primary crashed. The secondary then won, and answered reads without earlier acknowledged writes. A stale copy could likewise get new data while `Promote` still accepted it.
- **Cause:** The primary mirrored writes to the copy before the copy had stored the start of its resynchronization. A rolled-back copy also stayed eligible while it waited for a slot.
- **Fix:** The copy stores the announcement before it gets any write, and stores a rollback at the start of the session.
- **Test:** `TestMirroredWriteDoesNotHideRollback`, `TestRolledBackCopyCannotWinWhileItWaitsForSlot` and `TestStaleCopyGetsNoWriteBeforeItHasStoredItsRebuild` in `replica`. All failed before the fix.
