# Bug 811: a block snapshot from between the pieces of one write can lose that write

- **Found by:** the author of the fix for [bug 506](../fixed/bug-506-snapshot-during-last-write.md), by reading.
- **How it shows:** A store passes one `Term.Write` to `ApplyWrite` in several calls. The secondary's device is rolled back to a snapshot from between them, no later write was acknowledged, and that copy wins.
  It returns old data for the later pieces. The example store sends each write in one call.
- **Cause:** `ApplyWrite` cannot tell the last piece, so the first raises the write counter. The restored copy's state then equals that of a complete one.
- **Fix:** `ApplyWrite` takes a whole write or its last piece. The new `ApplyPartialWrite` takes the other pieces, and does not count the write.
- **Rejected:** Counting a write only at the next message leaves every idle secondary behind its primary, so each would yield after a crash. Preferring the former primary at equal counters moves every idle
  volume back when its server returns, and does not decide between two secondaries. A second round trip for each write would slow every store. A size in each piece would count a repeated piece twice.
- **Test:** `TestSnapshotBetweenPiecesOfWriteLosesNone` in `replica`, which now uses that call.
- **On real processes:** The example was changed to send a write of 8 KiB in two calls, 3 s apart, with package `replica` unchanged. The secondary's ext4 device returned to a snapshot from between them and won the lease,
  and then the former primary started. With `d0ca6e42`, the second piece was lost on both copies in 3 of 3 runs. With `ApplyPartialWrite`, the copy yielded and the read was right in 3 of 3. Today's package with `ApplyWrite`
  for both pieces lost it in 3 of 3. With a snapshot from after the write, all three builds passed.
- **Cost:** None at run time. A store that sends pieces must change its calls, and keeps the bug until then.
