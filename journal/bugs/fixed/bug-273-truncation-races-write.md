# Bug 273: a truncation during a write left a hole that passed for data

- **Found by:** an independent tester (a model).
- **How it showed:** A data file of `examples/replicated-volume` was truncated while the VM rewrote the last block. Acknowledged blocks then read as zeros, and the next resynchronization overwrote the intact copy: 26 of 50 trials with a concurrent `O_DIRECT` reader, 4 of 1,114 without.
- **Cause:** The fix of [bug 252](bug-252-truncated-copy-passes-for-current.md) checked the size before the write. A write of the last block restored the full size, so no later check could detect the truncation.
- **Fix:** One rule replaces the separate checks. The file has a trailer of one byte that no write reaches. `checkIntegrity` follows every read, write and call between the copies, before its result is used. If it fails, the copy marks its lease as failed, releases it, stores `data.failed` and exits.
- **Test:** `TestTruncationDuringWriteOfLastSectorLosesNoData` and `TestNoOperationRestoresTrailer`, which replaces `TestWriteLeavesNoHoleInTruncatedFile`. The tester's script lost data in 0 of 109 trials. Three tests that simulated unreadable sectors by truncation now inject `EIO`.
- **Cost:** One `statx` per check, and the costs of bugs [276](bug-276-replaced-data-file.md) and [277](bug-277-data-file-overwritten-in-place.md). In three alternating runs with the first fix of bug 276, a 4 KiB read took 694 to 975 µs before and 807 to 939 µs after, and a write 1.8 to 3.0 ms and 1.8 to 2.4 ms. A truncated sole copy no longer serves its remaining blocks or repairs the others. It counts as a lost disk, so the volume needs `promote` on the stale copy, without the writes that it has missed. Those below the truncation remain in the file.
