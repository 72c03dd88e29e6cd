# Bug 710: after a power loss, a current copy refused to be primary

- **Found by:** an independent tester (a model).
- **How it showed:** `wait` succeeded, but a stop of the other server froze 32 to 37 of 40 volumes.
- **Cause:** The power loss had lowered the former primary's `Acknowledged`. The resynchronization raised only `Begun`, so `checkOwnCounter` still took the copy for rolled back.
- **Fix:** Every update that makes or confirms a current copy passes through `Term.sendUpdate`, which now raises both positions. `writeCounter.isBehind` also ignores the acknowledgments of a term after which another primary has raised the counter, since a third copy can know a later one than that primary. The status, `WaitForPeers` and the gauge all rest on `mirror.isCurrent`, which requires such an update; a transfer relies on the cell's standbys.
- **Test:** `TestCurrentCopyTakesOverAfterItsPowerLoss` and `TestLaterTermEndsComparisonOfAcknowledgments` in `replica`.
- **Cost:** None.
