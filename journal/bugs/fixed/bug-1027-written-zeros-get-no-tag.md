# Bug 1027: upgraded or imported zeros get no tag, and are never repaired

- **Found by:** an independent tester (a model), in the fix of [999](bug-999-outdated-checksum-without-tag.md).
- **How it shows:** A damaged sector to which `d0ca6e42` has written zeros fails reads and each resynchronization, although a stale copy has it intact.
- **Cause:** `Restore` requires a tag. The scrub took a chunk with only entries of zeros for unwritten, and added none.
- **Fix:** The scrub skips such a chunk only if it is a hole in the data file.
- **Test:** `TestScrubAddsTagsToWrittenZerosButNotToHole` in the example's `datafile`.
- **Cost:** Tags take 0.8% of the written zeros.
