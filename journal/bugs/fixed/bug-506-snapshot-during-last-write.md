# Bug 506: a snapshot from during the last write wins if the primary fails at once

- **Found by:** an independent checker (a model), by reading.
- **How it showed:** The restored copy answered reads without an acknowledged write, although a standby had it.
- **Cause:** The other copies learn of an acknowledgment only with the next message. Until then the write looks interrupted, and the winner kept its own outcome. An advance or a checkpoint also raised the counter of a secondary to a write that was still in progress.
- **Fix:** A winner that has not written yet transfers the lease to a member with a later write. Nothing is stored, so it keeps the term if that member is no standby, and an ordinary crash freezes nothing. A term that has yielded resynchronizes no copy, and updates count only finished writes.
- **What cannot be fixed from the stored state:** Let the copies X and Y each have one of two concurrent writes. A crash leaves that state with neither write acknowledged. So does a rollback of X with the write of Y acknowledged, and the reverse. No choice of a primary is right in all three histories. A second round trip before each acknowledgment, or merging the writes of both copies, would cost every write or need a new callback, for a restore that the guide forbids. The guide states the assumption.
- **Test:** `TestSnapshotDuringLastWriteHandsOverAfterImmediateCrash` and `TestUpdateDoesNotCountWriteInProgress` in `replica`. Both failed before the fix.

## Concurrent writes

- **Found by:** a review of the known failures (a model), which reopened the case above. With a store that has concurrent writes, on real processes, a restored secondary returned old data although the primary answered.
- **Cause:** The counter was the highest write, and said nothing about earlier ones. The argument above assumes that writes are acknowledged in any order.
- **Fix:** `Term.Write` waits for the writes that began earlier, and a secondary counts only the writes before its first gap. The acknowledged writes are then a prefix, and the copy with the highest counter has all of them.
  A write that arrives in pieces was [bug 811](../fixed/bug-811-snapshot-between-pieces.md).
- **Test:** `TestSnapshotDuringConcurrentWritesLosesNone` in `replica`, with a mutant for each half.
- **Cost:** A slow write delays the acknowledgment of later concurrent ones, as it already delayed reads. The writes themselves still run in parallel. Each mirrored write carries one more position. It needs the new code on both copies.
