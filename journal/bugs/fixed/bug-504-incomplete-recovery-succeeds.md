# Bug 504: `cluster recover` exited with 0 although cells had no majority

- **Found by:** a review of the map consensus (a model).
- **How it showed:** Without spares it printed a note and succeeded. If `--lost` omitted a dead member of such a cell, it even reported a complete recovery.
- **Cause:** It counted only the cells of which a majority was declared lost, and took those for no failure.
- **Fix:** It counts every cell without a majority of enrolled directories that answer, and exits with 1 if there is one.
- **Test:** `TestRecoveryOutlastsHolderBehindPartition` in `test/runbooks`.
