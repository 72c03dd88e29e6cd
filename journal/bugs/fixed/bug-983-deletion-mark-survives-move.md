# Bug 983: `drain` exited with 0 while a volume had no primary

**Found by** an independent tester (a model).

**Symptom.** A volume was deleted, imported again, held in another cell, and moved back without a holder. Lookups then reported it as deleted.

**Cause.** A majority with the mark of a deletion intersects the quorum of each later term only within one set of members.

**Fix.** An acceptor drops the marks of moving volumes. It drops all marks if it leaves another cell than a transit cell, if one of its cells shrinks, or if it
has skipped a configuration of one. A mark per cell would be more exact, but neither a key nor a locate names the cell.

**Test.** `TestDeletionMarkEndsWhenItsVolumeMoves` and `TestDeletionMarkEndsIfAcceptorCanMissTerm`.

**Cost.** After such changes at most members of a cell, as after their restarts, a drain fails for a volume that was deleted before. Deleting its ID again ends that.
