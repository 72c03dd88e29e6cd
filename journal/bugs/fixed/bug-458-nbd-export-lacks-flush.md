# Bug 458: the NBD export lacks flush and FUA

- **How it showed:** `nbdcopy --flush` and `fio --fsync` failed.
- **Cause:** The curl plugin of nbdkit offers neither.
- **Fix:** The filter `fua` offers both and discards them, which is right because every acknowledged write is durable.
- **Tests:** `TestExportOffersFlushAndFUA`.
