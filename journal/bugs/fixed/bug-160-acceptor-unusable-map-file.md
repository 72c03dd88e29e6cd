# Bug 160: an acceptor did not start with a truncated `map_file`

- **Found by:** an independent tester (a model), while trying to break the fix of bug 115.
- **How it showed:** The acceptor exited, although it had a stored map or seeds.
- **Cause:** Only clients had the fallback.
- **Fix:** It logs the error and starts, unless it has neither.
- **Test:** `internal/node/acceptornode`: `TestNodeStartsWithTruncatedMapFile`.
- **Cost:** None.
