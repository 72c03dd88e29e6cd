# Bug 996: a sector without a tag was not repaired

- **Found by:** an independent tester (a model), in the fix of [990](bug-990-outdated-checksum-restores-old-data.md).
- **How it showed:** A damaged sector that `d0ca6e42` had written stayed unreadable, although a stale copy had it intact. An unreadable block of tags was never replaced.
- **Cause:** `Restore` required a tag, and only a write stored one.
- **Fix:** The scrub, which runs at each start, stores the tags of intact data, and replaces an unreadable block of them.
- **Test:** `TestSectorIsRestoredOnlyAfterScrubHasAddedTag` and `TestScrubReplacesUnreadableTags` in `datafile`.
- **Cost:** Each write and scrub reads its tags. This fix also let `Restore` accept a missing tag, which was undone ([999](../fixed/bug-999-outdated-checksum-without-tag.md)).
