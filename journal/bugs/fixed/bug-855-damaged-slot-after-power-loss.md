# Bug 855: after a power loss, a flipped bit in `generation.json` dropped a write-intent mark

- **Found by:** an independent tester (a model).
- **How it showed:** With `replica.Open` or the example's `serve`, both copies counted as current, and one returned old data.
- **Cause:** The blanking of the previous slot is not synced, so a power loss leaves both records. A damaged later one then passed for a torn write. `fence.json` had the same format.
- **Fix:** A slot has its record twice, in separate blocks, and the checksum covers the file's size. A second sync would have undone the fix of bug 572.
- **Tests:** `TestDamageAfterPowerLossDoesNotRestorePreviousRecord` and `TestUnreadableSectorOfCounterOrSlotIsHarmless` in `replica`.
- **Cost:** A file takes 16 KiB instead of 8. It migrates when it is loaded, and earlier releases then refuse it.
