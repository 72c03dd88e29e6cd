# Bug 857: a zeroed sector with a zeroed checksum was served as valid

- **Found by:** an independent tester (a model).
- **How it showed:** With one sector of `data` and the matching one of `data.checksums` zeroed, a read returned zeros for an acknowledged write, although the other copy was intact.
- **Cause:** The checksum of a sector of zeros is 0, so that a new volume's checksums are a sparse file. An erased entry thus looked like that of a sector that was never written.
- **Fix:** `write-count` also has a bitmap of the written sectors, for which an entry of zeros is damage. A write of zeros stores another entry.
  Nonzero entries from the start would write 32 GiB to create a copy of 1 TiB, and holes do not survive the copying of a directory.
- **Test:** `TestZeroedSectorWithZeroedChecksumIsDamaged` in `datafile`.
- **Cost:** One bit per sector, and a cached read for each write, and for each read of an unwritten sector. The bitmap is not synced. After an upgrade or a power loss, the scrub at the start
  restores its bits, so those two damaged sectors still pass if the bit is lost too, and the scrub has not reached it.
