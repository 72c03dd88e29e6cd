# Bug 277: a data file that is overwritten in place passes for current (open)

- **Found by:** an independent tester (a model).
- **How it showed:** The primary's data file in `examples/replicated-volume` was overwritten with an older duplicate by `cp`, truncated and extended again, or replaced just before a `SIGKILL`. After a restart, reads returned old data or zeros, and the resynchronization overwrote the intact copy.
- **Cause:** The generation vouches for the file's content, but only its size and path were checked.
- **Fix:** For two of the three cases. The stored identity of [bug 276](bug-276-replaced-data-file.md) refuses a replacement. The trailer is now nonzero, and is read at the start and after each read and write, which reveals a truncation that was followed by an extension.
- **What remains:** Writes that keep the inode and the trailer, and the rollback of a directory: to a file system snapshot or, as a second tester showed, to the source of a move. An advance of the generation after a move would close that last case; it has not been tried. These alternatives were rejected by reasoning:
  - A stored change time: the copy's own writes change it too, and not atomically with the record. After a crash during a write, an intact sole copy would be refused, and a foreign write during one of its own would pass.
  - A lock or a file lease: locks are advisory, and both end with the process.
  - A write counter in the trailer: it doubles the synchronous writes, lets a write restore the trailer of a truncated file (bug 273), and misses partial overwrites.
  - Stored checksums for each block, with a log that makes them atomic with the data, would detect foreign writes. That is a new storage format, and a rollback of the whole directory would still pass.
- **Test:** `TestDataFileOverwrittenInPlaceIsNotServed`, which is expected to fail. `TestOnlyOriginalDataFileIsServed` and `TestCopyWithDamagedDataFileYieldsAndDoesNotRestart/truncated_and_extended` show the fixed cases.
- **Cost:** One read of one byte per read and write, usually from the page cache (reasoned). Directories of unreleased builds with another trailer are refused; `promote` imports their `data` file from a directory that has nothing else.
