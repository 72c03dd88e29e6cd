# Bug 347: `map export` replaced a newer `map_file`

- **Found by:** an independent tester (a model).
- **How it showed:** A restored store had version 4, and only its last changed cell answered. `map export` replaced version 7 in `map_file`, the evidence against that store, and exited with 0.
- **Cause:** The export compared `map_file` only with version 1, and never compared the file that it replaced.
- **Fix:** Both files must be in the chain of the exported version.
- **Test:** `test/runbooks`: `TestExportKeepsLaterVersion`.
- **Cost:** By reasoning: one more read of `map_file` and of the store per export.
