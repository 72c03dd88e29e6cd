# Bug 700: one damaged sector of the state file lost an acknowledged write

- **Found by:** an independent tester (a model).
- **How it showed:** After a zeroed meta sector or a flipped bit in `state.db`, a returning copy counted as current without a write, and later returned old data. Other sectors caused a panic.
- **Cause:** Stored state was trusted without a check. bbolt has no page checksums, and falls back to its previous commit. The same fault was in other files:
  - A slot file returned to its previous record if the latest was damaged after a power loss, and a truncated one was read without its checksum.
  - The write counter, and the example's `data.size` and `placement.json`, had no checksum.
  - A restored state file, a missing token in it, and a deleted `fence.json` went unnoticed.
- **Fix:** The state file is a log with two checksummed instances of each block. Slots and the write counter also have two instances, so one damaged or unreadable sector has no effect.
  More damage is a refusal, or a lower write counter. The counter reveals a restored state file, and restores a lost token. [The decision](../../decisions/replica-state-file.md) has the options and the limits.
- **Tests:** `TestDamagedSectorOfAnyFileIsHarmlessOrDetected`, `TestLogSurvivesDamageToAnySector`, `TestPowerLossLeavesLastOrPendingCommit`, `TestUnreadableSectorOfCounterOrSlotIsHarmless`,
  `TestDamageAfterPowerLossDoesNotRestorePreviousRecord`, `TestRestoredStateFileIsRefused`, `TestLostFenceFileAdmitsNoEarlierWriter` and `TestStateFileOfReleaseMigrates` in `replica`;
  `TestDamagedSectorOfAnyFileIsRepairedOrRefused` and `TestDamagedPlacementIsRefused` in the example.
- **Cost:** All these files migrate when they are opened, and earlier releases then refuse them, except for `placement.json`. The state file has at least 2.25 MiB, a slot file 16 KiB instead of 8, and the counter 8 KiB instead of 4.
  A bbolt file with a damaged meta page is refused. A commit is as fast as before.
