# Bug 277: a data file that is overwritten in place passes for current

- **Found by:** an independent tester (a model).
- **How it showed:** The primary's data file in `examples/replicated-volume` was overwritten with an older duplicate by `cp`, truncated and extended again, or replaced just before a `SIGKILL`. After a restart, reads returned old data or zeros, and the resynchronization overwrote the intact copy.
- **Cause:** The generation vouches for the file's content, but only its size and path were checked.
- **Fix:** For two of the three cases. The stored identity of [bug 276](bug-276-replaced-data-file.md) refuses a replacement. The trailer is now nonzero, and is read at the start and after each read and write, which reveals a truncation that was followed by an extension.
- **Fix for a moved copy:** A second tester (a model) showed that the source of a move passed for current. `replica` now acknowledges a write only under a generation that this term has published, and that the other copy did not have before its session. Every start of a copy begins a term or a session, so this also covers a snapshot of a stopped copy, which an advance after a new identity would miss. Equal copies both store the generation before it is published, and a sole copy keeps its flag, so a crash in this advance leaves the same copies eligible. `TestGenerationSearchWithSessionAdvances` searches a model with both steps, up to two tokens and two advances.
- **What remains:** Writes that keep the inode and the trailer. The rollback to a snapshot of a running copy, unless the generation has advanced since. The rollback to a state with the sole-copy flag while the cell knows no generation; refusing that would freeze every sole copy after a restart of its cell. These alternatives were rejected by reasoning:
  - A stored change time: the copy's own writes change it too, and not atomically with the record. After a crash during a write, an intact sole copy would be refused, and a foreign write during one of its own would pass.
  - A lock or a file lease: locks are advisory, and both end with the process.
  - A write counter in the trailer: it doubles the synchronous writes, lets a write restore the trailer of a truncated file (bug 273), and misses partial overwrites.
  - Stored checksums for each block, with a log that makes them atomic with the data, would detect foreign writes. That is a new storage format, and a rollback of the whole directory would still pass.
- **What remains of a move:** A third tester (a model) stopped both copies, moved one, wrote to the target alone, killed it, and restarted the cell. The source and the other copy then confirmed each other (G4), returned old data, and overwrote the target when it returned.
  - No rule can refuse that grant. Only the target's disk has a trace of the writes: acceptors keep generations in memory, and the other two directories have not changed since the move. Every running node has the same state as if the target had never started, and in that case P4 and P5 require the grant. A fix needs durable generations on the acceptors, or a move that invalidates its source, which the documented deletion does.
  - The returning target could refuse its resynchronization because it has the sole-copy flag. That was not tried: the old data has been served by then, and both histories can have acknowledged writes, so it would only keep the file for a manual merge.
- **Test:** `TestDataFileOverwrittenInPlaceIsNotServed` and `TestSourceOfMoveIsStaleAfterCellRestart`, which are expected to fail. `TestOnlyOriginalDataFileIsServed` and `TestCopyWithDamagedDataFileYieldsAndDoesNotRestart/truncated_and_extended` show the fixed cases, as do `TestFirstWriteOfEachSessionMakesEarlierStateStale`, `TestFirstWriteOfRestartedSoleCopyMakesEarlierStateStale` and `TestInterruptedAdvanceOfBothCopiesLeavesOtherCopyEligible` in `replica`.
- **Cost:** The first write after the restart of an idle secondary takes 8-11 ms instead of 4 ms (medians of two alternating pairs of 15 restarts); later writes are unchanged. A restarted sole copy also advances before its first read. A copy whose file system is full exits at a session's first write, and not only at the next term; if both are full, the volume stops until one has space. One read of one byte per read and write, usually from the page cache (reasoned). Directories of unreleased builds with another trailer are refused; `promote` imports their `data` file from a directory that has nothing else.

## Final fix

Each copy keeps a write counter beside its data, and the primary sends its own with each write ([the decision](../../decisions/replica-sets.md)). A copy that is behind a witness of the same generation stops competing
until it is resynchronized. The example's block checksums reveal another program's writes. Tests in `replica`: `TestRolledBackCopyYieldsToWitness` and `TestRolledBackSecondaryCannotWinDuringItsResynchronization`.

The rollback of every reachable witness, as in the move above, is a documented limit, because no running node has a trace of the writes. Its marked test was removed.

## The returning source of a move

- **Found by:** a review of the known failures (a model), which reopened the case above. On real processes, the source and the other copy served old data, and overwrote the target.
- **Cause:** The source and the target had one ID, so either could answer for the other (G4), and the target could write alone before any other copy had a trace of the move.
- **Fix:** G7, and a history of terms with which a primary recognizes a copy whose writes it never had ([the decision](../../decisions/copied-directories.md)).
  If all current copies are moved, their sources can still serve old data, but overwrite nothing: [bug 810](../open/bug-810-rollback-without-witness.md).
- **Test:** `TestSourceOfMoveCannotConfirmOtherCopy`, `TestTargetOfMoveWaitsForOtherCopy`, `TestRestoredDirectoryConfirmsNoCopy`, `TestRestoredSoleCopyWaitsAfterCellRestart` and `TestReturningTargetKeepsItsWrites` in `replica`, each with a mutant.
  `TestMovedCopiesKeepWorking` and `TestDocumentedMoveSurvivesRestartOfCell` show that a move still works.
- **Cost:** A moved copy waits for another current copy, if it had one, and receives its marked regions again. If the cell has forgotten the generation, it needs `Copy.ConfirmMove`, which the example calls.
  The state has up to 16 more tokens and a few IDs.
