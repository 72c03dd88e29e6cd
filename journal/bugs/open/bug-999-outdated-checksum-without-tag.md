# Bug 999: an outdated checksum without a tag admits old data

- **Found by:** a developer (a model), in the fix of [996](../fixed/bug-996-untagged-sector-not-repaired.md). `d0ca6e42` has it for every sector.
- **How it shows:** As in [990](../fixed/bug-990-outdated-checksum-restores-old-data.md), the example store replaces intact data with a stale copy's if the disk returns an old checksum.
  This needs a sector without a tag: imported or upgraded data before its first scrub, or a sector on a file system with less than 1 MiB free.
- **Cause:** Without a tag, damaged data and an outdated checksum leave equal files.
- **Why it stays:** To refuse the repair leaves damaged sectors unreadable, which was bug 996.
- **Test:** `TestSectorWithoutTagIsRestoredAndScrubAddsTag` in the example's `datafile`, which is expected to fail.
- **After a full disk:** An independent tester (a model) got old data back in 3 of 3 runs after the disk had space again. Nothing schedules a scrub then, so those sectors
  lack their tags until a restart, a rewrite or the weekly scrub. `f8f392df` gave an I/O error. A scrub when space returns has not been tried.
