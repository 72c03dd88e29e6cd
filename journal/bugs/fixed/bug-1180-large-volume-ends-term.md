# Bug 1180: writes to a large volume slowed down until a healthy primary lost its term

- **Found by:** an independent tester (a model). `d0ca6e42` has it too.
- **How it showed:** With callbacks that do no I/O, a write of 1 TiB, as for a discard, took 1.4 to 4.3 s, or 11.9 s without the secondary, and exceeded
  the disk timeout. Random writes of 4 KiB in 1 TiB fell to 280 per second within 30 s.
- **Cause:** `recentWrites` had one entry per MiB, and each write to a new one built the bitmap from all entries under the state's mutex.
  `servedBlocks` updated a map once per 4 KiB.
- **Fix:** `recentWrites` records a write at the lowest scale of a bitmap that has it, and updates the bitmap incrementally. The stored bitmaps are
  the same. One common scale would be simpler, but could not return to small regions. `blockSet` has a hierarchy of words, and still resolves 4 KiB.
  The write of 1 TiB now takes 10 to 90 ms, with or without the secondary. On a loaded machine, the random writes reach 490 to 800 per second
  instead of 210 to 480, and about 1,000 within 1 GiB. Without I/O, each of the first 10,000 takes 12 µs in `markIntent` instead of 1.2 ms.
- **Tests:** `TestLargestExtentTakesFewEntries`. `TestRecentWritesMatchListOfWrites` and `TestBlockSetMatchesListOfExtents` compare both with a plain list.
- **Cost:** Up to 2 KiB per copy for the bitmap. A repair reads five words instead of one.
