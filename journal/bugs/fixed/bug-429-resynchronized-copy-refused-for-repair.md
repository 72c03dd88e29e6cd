# Bug 429: a resynchronized copy is refused for a repair

- **Found by:** an independent tester (a model).
- **How it shows:** The secondary is killed at the end of its resynchronization, before it stores the generation. The primary, which has not restarted, then cannot repair an unreadable block if the secondary
  began as an empty directory, or the primary had read the block alone before the resynchronization (2 of 2 runs each, on real processes). Reads of the block return `EIO`, each resynchronization fails, and the intact copy stays stale.
  No data is lost. It is a gap in the fix of [bug 391](bug-391-older-generation-prevents-repair.md), and no regression: `427732d` has both cases.
- **Cause:** A replacement has generation 0.0, which is older than `previousBase`. `previousBitmap` keeps blocks that the resynchronization has copied.
- **Tried:** No fix was tried, because the code was frozen when the bug was found.
- **Test:** `replica`: `TestRepairFromResynchronizedCopyAfterFailedAdoption`, with both cases marked as expected to fail, and a control.

## Final fix

A resynchronization ends with a checkpoint on both copies, before the generation is sent ([the decision](../../decisions/replica-sets.md)). The repair then needs only that common checkpoint, and no generation.
`TestRepairFromResynchronizedCopyAfterFailedAdoption` passes for an empty and for a stale copy.
