# Bug 800: a failed write with a read error made an intact sector unreadable

- **Found by:** an independent tester (a model), as a lead.
- **How it showed:** After a period of device errors, three ranges failed their checksums. A sole copy would have returned EIO for them.
- **Cause:** Before a write, the example store keeps the sector's valid checksum beside the new one. If it could not read the sector or its entry, it guessed, and the write then failed.
- **Fix:** Such an entry stays unchanged until the data is durable.
- **Test:** `TestFailedWriteWithReadErrorKeepsOldChecksum` in `datafile`.
- **Cost:** A crash in the middle of such a write leaves the sector damaged, which was unreadable just before.
