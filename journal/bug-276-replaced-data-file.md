# Bug 276: a copy acknowledged writes to a data file that had been replaced

- **Found by:** a developer (a model).
- **How it showed:** The data file of either running copy was replaced by a duplicate, with `rename`. After a restart of both copies, reads returned data from before the later acknowledged writes.
- **Cause:** The process kept writing to the unlinked inode. The next one took the duplicate for current, and overwrote the other copy with it.
- **Fix:** The check of [bug 273](bug-273-truncation-races-write.md) also compares the descriptor's path in `/proc/self/fd` with that at the start, and runs once more at exit. A `stat` of the path could block on a hung file system. `data.failed` keeps the next process from starting.
- **Test:** `TestCopyWithDamagedDataFileYieldsAndDoesNotRestart`, cases `replaced` and `unlinked`.
- **Cost:** The example needs `/proc`. A replacement that is followed by a crash before the next check goes undetected, like one of a stopped copy: it is a restored disk, whose directory the operator must empty.
