# Bug 988: a volume that `volume delete` keeps can lose its generation

- **Found by:** an independent tester (a model), after the fix of [bug 980](bug-980-deletion-uses-outdated-votes.md).
- **How it shows:** A stale copy asks for the volume during the command, which exits with 3. The acceptors free the generation, so the current copy cannot win while
  its peer is down. No stale copy wins (G4).
- **Cause:** The last vote follows the deletion at the acceptors, which only a renewal cancels.
- **Fix:** The acceptors now learn of the deletion after the rewrite and a vote, and before the last vote and the renaming.
  The command cancels the deletion of each volume that the last vote refuses (`Engine.CancelDeletions`).
- **Rejected fixes:** If the renaming came first, an interrupted command could not be repeated by name. If a stale request cancelled the deletion, the first copy of a new
  volume with the same ID would stay refused.
- **Test:** `TestVolumeAcquiredDuringRewriteKeepsGeneration`, `TestVolumeAcquiredWhileDeletionIsSentKeepsGeneration` and `TestCanceledDeletionKeepsGenerationUntilNextDeletion`.
- **On real processes:** With a request during a deletion of 150,000 volumes, the current copy won 6 of 6 kept volumes, against 0 of 6 before the cancellation.
- **Cost:** One more endpoint. A member that the cancellation does not reach within a restart wait still frees the generation, as does an interrupted command.
