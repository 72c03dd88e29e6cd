# Bug 572: with `replica.Open`, a server's return took three times as many syncs

- **Found by:** a developer (a model), with a daemon that opens 500 primaries per server.
- **How it showed:** A return took about 14,000 `fsync` calls and stalled writes for 710 to 2,124 ms. `4ef5e91` took 5,000 calls and 113 ms.
- **Cause:** Replica sets added an announcement, a checkpoint on each copy and write-intent marks. Each was stored by a rename, with two syncs that both commit the file system's journal.
- **Fix:** A file has two slots, and an update overwrites one with a single `fdatasync`. A checkpoint shares the sync of the next update.
- **Result:** A return takes 3.5 syncs per volume on average, where `4ef5e91` took 5. The marks of the next write add 2, and opening the copy 1, so the total for a volume that writes is still above that of `4ef5e91`.
  [The decision](../../decisions/replicas-under-load.md#fewer-syncs-for-a-return) has the measurements and the other options.
- **Tests:** `TestReturnOfCopyTakesFewSyncs`, `TestTornUpdateLeavesPreviousOrNewValue`, `TestDamagedRecordCausesNoRollback` and `TestUpdateAfterCheckpointSyncsIt` in `replica`.
- **Cost:** Each file takes 8 KiB instead of 4, and cannot be edited by hand without a new checksum.
