# Bug 811: a block snapshot from between the pieces of one write can lose that write

- **Found by:** the author of the fix for [bug 506](../fixed/bug-506-snapshot-during-last-write.md), by reading.
- **How it shows:** A store passes one `Term.Write` to `ApplyWrite` in several calls. The secondary's device is rolled back to a snapshot from between them, no later write was acknowledged, and that copy wins.
  It returns old data for the later pieces. The example store sends each write in one call.
- **Cause:** `ApplyWrite` cannot tell the last piece, so the first raises the write counter. The restored copy's state then equals that of a complete one.
- **What was considered:** Counting a write only at the next message leaves every idle secondary behind its primary, so each would yield after a crash. Preferring the former primary at equal counters moves every idle
  volume back when its server returns, and does not decide between two secondaries. A fix needs the size of each piece in `ApplyWrite`, which changes the API, or a second round trip for each write. None was built.
- **Test:** `TestSnapshotBetweenPiecesOfWriteLosesNone` in `replica`, which is expected to fail.
