# Bug 387: the repair of two chains could not finish

- **Found by:** an independent tester (a model), as a regression of the fixes of bug 345 and [bug 347](bug-347-export-overwrites-newer-map-file.md).
- **How it showed:** After the store was restored from the surviving chain, `map export` and `key deny` refused, and `map push --follow` recovered no wiped acceptor. The error named the runbook in progress.
- **Cause:** `map_file` still had the discarded chain. The runbook relied on the export to replace it.
- **Fix:** The runbook deletes the file first, and the error points to that step. The refusals stay: only the operator knows which chain is discarded.
- **Test:** `test/runbooks`: `TestRepairOfTwoChainsReplacesMapFile`.
- **Cost:** One more step in the runbook.
