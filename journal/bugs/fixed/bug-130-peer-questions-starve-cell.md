# Bug 130: volumes with a dead second copy delayed the others of their cell

- **Found by:** an independent tester (a model).
- **How it showed:** With 5,000 of them, other grants took 20 s. It was never released.
- **Cause:** An attempt kept one of the cell's 512 slots while it waited for the other replica (G4), and then queued again.
- **Fix:** The first question frees the slot. Repeated ones have a queue of their own.
- **Tests:** `TestVolumesWithSilentReplicaDoNotDelayOthers`.
- **Cost:** The first questions of all volumes may be open together.
