# Bug 988: a volume that `volume delete` keeps can lose its generation (open)

- **Found by:** an independent tester (a model), after the fix of [bug 980](../fixed/bug-980-deletion-uses-outdated-votes.md).
- **How it shows:** A stale copy asks for the volume during the command, which exits with 3. The acceptors free the generation, so the current copy cannot win while
  its peer is down. No stale copy wins (G4).
- **Cause:** The last vote follows the deletion at the acceptors, which only a renewal cancels.
- **Fixed case:** A request during the rewrite of the inventory. The acceptors now learn of the deletion after the rewrite and a vote, and before the last vote and the renaming.
- **Open case:** A request between those two votes, which only the calls to the acceptors separate.
- **Rejected fixes:** If the renaming came first, an interrupted command could not be repeated by name. If a stale request cancelled the deletion, the first copy of a new
  volume with the same ID would stay refused.
- **What a fix needs:** A call that cancels a deletion.
- **Test:** `TestVolumeAcquiredDuringRewriteKeepsGeneration` covers the fixed case, and `TestVolumeAcquiredWhileDeletionIsSentKeepsGeneration` marks the other.
