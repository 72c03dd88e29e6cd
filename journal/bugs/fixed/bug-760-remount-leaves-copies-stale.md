# Bug 760: a remount without a reboot left intact copies stale for good

- **Found by:** an independent tester (a model).
- **How it showed:** A sole copy's file system failed and was mounted again. The copy had every write, but logged that its write counter had gone back, and never became primary.
- **Cause:** The state file stated the unsynced write counter as a floor while the boot ID was the same. A file system can lose its page cache without a reboot.
- **Fix:** The counter is synced before a record states it, and the boot ID is gone. The floor in a record of `d0ca6e42` is ignored.
- **Test:** `TestLossOfUnsyncedCounterIsNoRollback` in `replica`.
- **Cost:** A change of the state after a write takes one sync of its own, beside the shared one. The simultaneous handover of 500 volumes stalls about 30% longer;
  [the decision](../../decisions/replica-state-file.md#measurements) has the figures. A copy that `d0ca6e42` has already marked stays stale until it is resynchronized or promoted.
