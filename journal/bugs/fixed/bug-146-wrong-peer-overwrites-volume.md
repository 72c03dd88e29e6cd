# Bug 146: a wrong `--peer` overwrote another volume

- **Found by:** an independent tester (a model).
- **How it showed:** A copy of the example ran for 2 s with the port of another volume's secondary, and resynchronized it. After a failover both copies of that volume had the wrong data.
- **Cause:** No call between the copies named the volume, and neither did a directory.
- **Fix:** Every call names it, and a copy refuses the others. `replica.Open` binds a directory to its volume.
- **Test:** `TestCopyRefusesCallsForAnotherVolume` and `TestDirectoryOfAnotherVolumeIsRefused`.
- **Cost:** One file per copy, and the ID in each call.
