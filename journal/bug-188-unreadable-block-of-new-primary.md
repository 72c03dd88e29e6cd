# Bug 188: a new primary's unreadable block keeps the good copy stale (open)

- **Found by:** an independent tester (a model).
- **How it showed:** Both copies were current, and the secondary had a bad block. The primary restarted, and the secondary won. Its first request made it the sole copy, and every resynchronization then failed at that block.
- **Cause:** A new term must make the other copy stale before it answers, because a crash may have left a write on one copy only (bug 90). It keeps no record of the blocks that it has written since, so it cannot tell that the other copy's block is still current.
- **Fix:** Not tried. It needs a durable bitmap of written blocks on both copies, and a read from the other copy. Such a read now fails instead of hanging (bug 187); no read returns wrong data.
- **Test:** `TestCopyWithUnreadableBlockYieldsAfterFirstRead`, marked as expected to fail.
- **Cost:** None.
