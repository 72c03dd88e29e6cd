# Bug 506: a snapshot from during the last write wins if the primary fails at once

- **Found by:** an independent checker (a model), by reading.
- **How it showed:** The restored copy answered reads without an acknowledged write, although a standby had it.
- **Cause:** The other copies learn of an acknowledgment only with the next message. Until then the write looks interrupted, and the winner kept its own outcome. An advance or a checkpoint also raised the counter of a secondary to a write that was still in progress.
- **Fix:** A winner that has not written yet transfers the lease to a member with a later write. Nothing is stored, so it keeps the term if that member is no standby, and an ordinary crash freezes nothing. A term that has yielded resynchronizes no copy, and updates count only finished writes.
- **What cannot be fixed from the stored state:** Let the copies X and Y each have one of two concurrent writes. A crash leaves that state with neither write acknowledged. So does a rollback of X with the write of Y acknowledged, and the reverse. No choice of a primary is right in all three histories. A second round trip before each acknowledgment, or merging the writes of both copies, would cost every write or need a new callback, for a restore that the guide forbids. The guide states the assumption.
- **Test:** `TestSnapshotDuringLastWriteHandsOverAfterImmediateCrash` and `TestUpdateDoesNotCountWriteInProgress` in `replica`. Both failed before the fix.
