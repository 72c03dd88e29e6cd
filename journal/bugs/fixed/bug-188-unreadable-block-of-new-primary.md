# Bug 188: a new primary's unreadable block keeps the good copy stale

- **Found by:** an independent tester (a model).
- **How it showed:** Both copies were current, and the secondary had a bad block. The primary restarted, and the secondary won. Its first request made it the sole copy, and every resynchronization then failed at that block.
- **Cause:** A new term must make the other copy stale before it answers, because a crash may have left a write on one copy only (bug 90). It kept no record of the blocks that it had served since, so it could not tell that the other copy's block was still current.
- **Fix:** `Term.Read` and `Term.Write` take an extent. A `Copy` records the 4 KiB blocks that it serves alone, and the generation that it had before. `Copy.RepairLocal` overwrites any other block with the data of a copy that still has that generation.
  The example calls it for a failed read and in the resynchronization. If the block stays unreadable, the resynchronization still ends, and the next failed read yields to the other copy.
- **Safety:** A copy with that generation has every write that was acknowledged, and every value that was returned, before this one served alone. It can differ in an unrecorded block only by an interrupted write that nobody has read.
  One session covers the check of the generation and the read, so both reach the same process. A read that overlaps a repair runs again, and the local write is fenced.
- **Tests:** `TestCopyWithUnreadableBlockRepairsItAfterFirstRead`, `TestUnreadableBlockOfNewPrimaryIsRepaired` (processes), and the refusals in `replica/repair_test.go`, with 5 mutants.
  The first replaces `TestCopyWithUnreadableBlockYieldsAfterFirstRead`, which named no blocks and so could not pass safely.
- **Real processes:** `qemu-io`, and a FUSE file system that fails the reads of one block, either until it is overwritten or for good. Before, 0 of 6 runs read the block or made the other copy current. Now 6 of 6 do both, the read in 0.07 to 0.32 s.
  If the sole copy had written the block, the read fails in 3 of 3 runs, as it must.
- **Cost:** One bit per block served alone, in a map of 64-bit words. A read of a bad block waits up to one peer timeout for the other copy. Writes wait during each block's repair.

## What remained after the first fix

The read still fails, and the other copy stays stale, in these cases. `TestRestartedSoleCopyRepairsUnservedBlock` is marked as expected to fail.

| Case | What a fix needs |
| --- | --- |
| The sole copy's process restarts before the repair | A durable record. Each first read or write of a block would wait for one more synchronous write while a copy is alone. Not built. |
| It restarts after it has cleared its flag, and the other copy has not stored the generation ([bug 391](bug-391-older-generation-prevents-repair.md)). A failed read in that state makes it exit. | The same record. `TestRestartedCopyRepairsAfterInterruptedResynchronization` is marked too. |
| The sole copy read the block, which failed afterwards | A checksum of each block read, because that read may have returned an interrupted write. Not built. |
| The disk refuses to overwrite the block | A stored list of blocks that are valid only on the other copy. Not built. |
| A read of the block's extent takes a lease duration to fail, which ends the term ([bug 247](bug-247-slow-bad-sector-blocks-writes.md)) | A record of bad blocks that outlasts the term, so that none is read twice. Not built. |

A block that stays unreadable after its repair fails reads until the resynchronization ends and the other copy takes over: 36 s for 1 GiB. A fix would answer from the fetched data, ordered with the writes. Not built.

## Final fix

The write-intent bitmap is durable ([the decision](../../decisions/replica-sets.md)). A block outside the regions that either copy has marked is equal on both, so it is repaired also after a restart and after it was read.
A slow or failed read no longer ends the term of a sole copy. Tests: `TestRestartedSoleCopyRepairsOnlyUnwrittenBlocks` and `TestRepairFromResynchronizedCopyAfterFailedAdoption`.

Two cases remain as limits. After a restart, a block in a marked region is refused, because only the store's checksums could prove it current. A disk that refuses the overwrite cannot be repaired.
