# Bug 862: `volume delete` deleted a held volume that had moved

**Found by** an independent tester, a model, and also by reading during the work on [bug 706](bug-706-members-without-vote-count-as-evidence.md).

**Symptom.** A command that began with a map from before a move deleted the volume although it had a holder, and the next creation gave a second ID.

**Cause.** The command fetched the newer map, but had already looked up the volumes' cells. The old cell's members rightly knew no holder.

**Fix.** The deletion and the check locate the volumes again whenever the map changes. The other commands take the cell from their survey's map, or use
only the home cell, which no map changes. With an outdated map, `volume create --json` can still print a moved volume's previous cell, and `volume move` can miscount.

**Test.** `TestDeletionWithOldMapAsksCurrentCellOfMovedVolume`.

**Cost.** One more round of calls after a change of the map.
