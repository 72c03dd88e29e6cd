# Bug 1028: the sync of the write counter makes a slow secondary stale

- **Found by:** an independent tester (a model), in the fix of [902](bug-902-rollback-within-term-overwrites-witness.md), which caused it.
- **How it shows:** A secondary whose syncs take 36% of the peer timeout is dropped, and never becomes current again.
- **Cause:** The counter's sync was added to the example's mirrored write and to an update, within the same timeouts.
- **Fix:** The example reports progress between a slow write of the data and the counter's sync. With a state file, an update of a complete counter
  uses the sync that precedes the state, and so takes two again.
- **Rejected:** Three peer timeouts for an update prolong each stall behind a hung secondary, and the mirrored writes still timed out.
- **Test:** `TestUpdateSyncsCounterOnce` in `replica`, and `TestSlowStepIsReportedAsProgress` and `TestSlowMirrorWriteReportsProgress` in the example.
- **Cost:** A disk that hangs between the data and the counter delays a write by up to two peer timeouts. Another store must report that progress itself,
  or allow for the counter's sync in `PeerTimeout`.
