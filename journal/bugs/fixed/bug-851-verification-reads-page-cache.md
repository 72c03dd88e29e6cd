# Bug 851: `remove-copy` verified the page cache, and deleted the only intact copy of a sector

- **Found by:** an independent tester (a model).
- **How it showed:** A sector of the primary's disk was damaged while its page was cached. `remove-copy` exited with 0, and the read after the next restart returned EIO.
- **Cause:** The verification and the scrub read through the page cache.
- **Fix:** Both first evict the data and the checksums from the cache, in steps of 16 MiB that exclude writes.
- **Test:** `TestDropCacheLeavesNoDataOrChecksumCached` in `datafile`.
- **Cost:** Each scrub reads the whole copy from the disk. Linux keeps a page that a read is copying at the instant of its eviction.
