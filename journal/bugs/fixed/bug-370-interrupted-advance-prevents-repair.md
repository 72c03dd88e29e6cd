# Bug 370: a crash during the first write of a session prevents the repair of a block

- **Found by:** an independent tester (a model). It was a regression of the fix for a moved copy in [bug 277](bug-277-data-file-overwritten-in-place.md).
- **How it showed:** One copy had an unreadable block. The other, primary or secondary, was killed just after it had stored the generation for the session's first write, and restarted. Reads of the block failed, and the intact copy stayed stale.
- **Cause:** `RepairLocal` required the other copy to have exactly the generation since which this one records the blocks that it serves alone. The interrupted advance left it with a later one.
- **Fix:** Only an older generation is refused. A copy stores a generation only as primary or after its resynchronization, so with a later one it was current at a later time, and can lack only recorded blocks.
- **Test:** `TestRepairFromPrimaryThatStoppedDuringAdvance` and `TestRepairFromSecondaryThatStoppedDuringAdvance` in `replica`.
- **Cost:** None (reasoned).
