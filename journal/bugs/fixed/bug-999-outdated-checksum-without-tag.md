# Bug 999: an outdated checksum without a tag admits old data

- **Found by:** a developer (a model), in the fix of [996](../fixed/bug-996-untagged-sector-not-repaired.md). `d0ca6e42` has it for every sector.
- **How it shows:** As in [990](../fixed/bug-990-outdated-checksum-restores-old-data.md), the example store replaces intact data with a stale copy's if the disk returns an old checksum.
  This needs a sector without a tag: imported or upgraded data before its first scrub, or a sector on a file system with less than 1 MiB free.
- **Cause:** Without a tag, damaged data and an outdated checksum leave equal files.
- **After a full disk:** An independent tester (a model) got old data back in 3 of 3 runs after the disk had space again, because no scrub followed.
- **Fix:** `Restore` replaces readable data only if every sector has a matching tag, so a missing tag can only cause an I/O error. A write fails if it cannot replace an old tag. A scrub adds the omitted tags once the disk has space.
- **Rejected:** To allocate all tags at creation takes 0.8% of a sparse volume's size, and refuses the upgrade of a full disk. To compute them from the entries at the upgrade would confirm an outdated entry.
- **Test:** `TestSectorIsRestoredOnlyAfterScrubHasAddedTag`, `TestAlmostFullDiskGetsNoNewTag` and `TestWriteFailsIfOldTagStays` in the example's `datafile`.
- **Cost:** A sector that is damaged before it has a tag, also one that was never written, needs a copy that is provably current for it, or an overwrite. The reproduction of 996 still passes, because the scrub comes first.
