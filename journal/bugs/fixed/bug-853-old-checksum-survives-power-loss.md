# Bug 853: after a power loss, a sector with its old content passed, and overwrote the intact copy

- **Found by:** an independent tester (a model).
- **How it showed:** Both servers of the example store lost power, and one sector of the last write then read as zeros. A read returned the zeros, and both copies lost the write.
- **Cause:** The entry that discards the old checksum was synced only by the next write, so an acknowledged write looked like an interrupted one. The read that settles an interrupted write had the same fault.
- **Fix:** Both sync the entry before they return. Asking another copy instead would not protect a sole one, and a redo log would write all data twice.
- **Test:** `TestOldChecksumIsDurablyDiscardedBeforeAnswer` in `datafile`.
- **Cost:** A write takes three syncs instead of two. 2,000 serial writes of 4 KiB to two copies on one loaded virtual disk took 6.6, 8.4 and 8.2 s, and with `d0ca6e42` 6.8, 6.8 and 7.2 s.
  A disk with slow syncs needs up to 50% longer.
