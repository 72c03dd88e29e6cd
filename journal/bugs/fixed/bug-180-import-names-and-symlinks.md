# Bug 180: `volume import` gave a name a second ID, or broke its ID file

- **Found by:** an independent tester (a model).
- **How it showed:** A volume from `volume create` whose name ends in a space got a second ID, and so a second lease. A name with a newline made the next import reject the ID file. A dangling `--out` symlink became a regular file, so an import through its target did not see the IDs.
- **Cause:** The list's fields were trimmed, but the names inside IDs were not. The writer emitted characters that the reader rejects. `filepath.EvalSymlinks` fails for a missing target, and the error was ignored.
- **Fix:** Both names are trimmed before the comparison, and control characters are escaped. `atomicfile.ResolveSymlinks` follows dangling links for every replaced file and its lock.
- **Test:** `internal/frontend/volumeimport/id_file_test.go`.
- **Cost:** Two volumes whose names differ only in surrounding whitespace cannot be in one ID file.
