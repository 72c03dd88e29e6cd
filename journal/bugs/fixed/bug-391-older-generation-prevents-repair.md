# Bug 391: a current copy with an older generation is refused for a repair

- **Found by:** an independent tester (a model). The first case was a regression of the fix for a moved copy in [bug 277](bug-277-data-file-overwritten-in-place.md).
- **How it showed:** Both copies were killed in a session's first write, when only the primary had stored the new generation. Or the secondary was killed at the end of its resynchronization, before it stored the generation. The primary then could not repair an unreadable block, and the intact copy stayed stale.
- **Cause:** A restart and the end of a resynchronization both began the record of served blocks at a generation that the other copy had not stored.
- **Fix:** `RepairLocal` requires the oldest generation whose data of the extent is known to be current.
  - An advance stores the previous generation in the optional field `advance` of `generation.json`, and clears it before the copy acknowledges a write or serves alone. A restart in between admits the same copies as one just before the advance.
  - A resynchronization keeps the earlier record until the other copy confirms the generation. That record also gets the blocks served with a mirror, because a snapshot of the other copy has the same generation and lacks those writes.
- **Limit:** The record is in memory, so a restart of the primary in the second case still prevents the repair. That is the open [bug 188](bug-188-unreadable-block-of-new-primary.md).
- **Test:** `TestRepairAfterRestartDuringOwnAdvance` and `TestRepairFromCopyThatMissedGenerationOfResynchronization`; for the refusals, `TestRestartedCopyRefusesRepairFromSnapshotBeforeMirroredWrite` and `TestOlderGenerationDoesNotRepairMirroredWrite`; 5 mutants.
- **Cost:** A session's first mirrored write waits for two more `fsync` calls on the primary if it advances both copies. Each mirrored request takes one more mutex, and a second bitmap exists until the confirmation (reasoned).
