# Bug 188: a new primary's unreadable block keeps the good copy stale (open)

- **Found by:** an independent tester (a model).
- **How it showed:** Both copies were current, and the secondary had a bad block. The primary restarted, and the secondary won. Its first request made it the sole copy, and every resynchronization then failed at that block.
- **Cause:** A new term must make the other copy stale before it answers, because a crash may have left a write on one copy only (bug 90). It keeps no record of the blocks that it has served since, so it cannot tell that the other copy's block is still current.
- **Fix:** None. The rules below were examined by reasoning, and not built. A read of the block fails instead of hanging (bug 187); no read returns wrong data.
- **Test:** `TestCopyWithUnreadableBlockYieldsAfterFirstRead`, marked as expected to fail.
- **Cost:** None.

| Rule | Why not |
| --- | --- |
| A sole copy that has only served reads gives its generation to the other copy | A read may have returned an interrupted write that only this copy has. The next read would go back. |
| The resynchronization skips the block, or takes it from the other copy | If the block was written, or read as above, before it became unreadable, old data replaces it without an error. |
| A new term reads its whole disk, or resynchronizes, before it answers | Every takeover freezes the volume for a time that grows with its size, and a block can still fail afterwards. |
| The other copy stores the block as unreadable | Safe, and restores the redundancy of the other blocks. It needs a stored list of such blocks, and the read still fails. |
| Take the block from the other copy only if it was neither written nor read since that copy was current | Safe, but a feature. `Term.Read` and `Term.Write` take opaque functions, so the package knows no blocks. It needs a bitmap tied to the other copy's generation, durable if it is to outlast the process, and a read from that copy. |

The marked test does not say which block its first read returned. For the package, it is therefore the same history as one in which that read
returned an interrupted write in the block that then fails, and there the other copy must stay stale. No rule within the present interface passes it safely.
