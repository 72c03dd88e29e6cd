# Bug 763: an unreadable sector stopped a copy, or was never repaired

- **Found by:** an independent tester (a model).
- **How it showed:** A read of 512 bytes from an unreadable sector stopped the primary's copy. An unreadable sector of `data.checksums` left a secondary rebuilding for good.
- **Cause:** The example store wrote parts of blocks, which the page cache must read first. Its test disk failed and repaired single sectors, and so hid that.
- **Fix:** A read error is reported and repaired in whole blocks, also before a client's write to a part of one. An unreadable block of checksums is replaced with entries that match no data,
  and a scrub then repairs those sectors. `write-count` is written as a whole block. The first read error turns readahead off, which would cache many blocks as a unit.
- **Tests:** `TestUnreadableSectorOfAnyFileIsRepaired` and `TestUnreadableSectorsAreReportedAndRestored` in `datafile`, whose test disk now behaves like the page cache.
- **Cost:** A write that is not aligned to 4 KiB first reads its blocks, as the kernel did anyway. Checksums are replaced only if their block is unreadable while the disk accepts
  a synced write (`TestOutageOfDiskDiscardsNoChecksum`). Up to 255 other sectors then need another copy, even if that block would have recovered.
