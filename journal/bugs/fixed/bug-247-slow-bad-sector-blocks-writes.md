# Bug 247: a slowly failing sector blocked the writes of the whole volume

- **Found by:** an independent tester (a model).
- **How it showed:** A read of one block of the secondary failed after 2 s or 7 s. The healthy primary's writes were blocked 91% of the time, and the secondary was never resynchronized.
- **Cause:** The resynchronization held the write mutex while both copies read an extent. The checksum call timed out before the secondary could report the extent as unreadable, and the next session began again.
- **Fix:** Extents are compared without the mutex. That is sound because every write since the session began reaches both copies or ends the session. A checksum that times out counts as a difference, so the extent is overwritten.
- **Test:** `TestSlowReadOfSecondaryNeitherDelaysWritesNorEndsSession`. On real processes with either delay, one write waited for about 1 s, and the secondary was resynchronized (one run each).
- **Cost** (by reasoning): The primary reads an extent that differs twice, the second time from the page cache. The secondary drops its page cache before each resynchronization. Each slow sector of it still delays one write by the peer timeout.

With the block on a sole primary and a delay of 2 s, one write waited 4 s for the repair. With 7 s, a read of the extent takes a lease duration, the term ends as for a hung
disk, and the block is not repaired. That case belongs to [bug 188](bug-188-unreadable-block-of-new-primary.md).

A second tester found that a write between a failed read and its repair made that read fail. The block is now read again (`TestBlockThatIsOverwrittenBeforeItsRepairIsReadAgain`).
