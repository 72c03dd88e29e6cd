# Bug 990: an outdated checksum made the store overwrite an acknowledged write

- **Found by:** an independent tester (a model).
- **How it showed:** One sector of `data.checksums` on the only current copy returned to its old content. The store replaced the intact data with the stale copy's, and served that.
- **Cause:** `File.Restore` took any copy's data that matched the stored checksum. Damaged data and an outdated checksum left equal files. A third copy that was current but slow had the same effect.
- **Fix:** Each commit also writes a 32-bit tag of the checksum to another block of the file, within the same sync. `Restore` replaces readable data only if the tags confirm the checksums. Otherwise the read fails until a current copy or a write repairs the sector.
- **Rejected:** To restore only unreadable sectors needs no new state, but loses the repair of bug 188 after a restart (`TestUnreadableBlockOfSoleCopyIsRepaired`). A tag in an unsynced file would return to its old value in a power loss.
- **Test:** `TestOutdatedChecksumDoesNotAdmitOldData` in `datafile`, with a mutant.
- **Cost:** One more block in the last sync of a write, and 0.8% of the space. [996](bug-996-untagged-sector-not-repaired.md) changed the rule for a sector without a tag. Two faults of one sector still pass: an outdated checksum with an outdated tag, or with unreadable data.
