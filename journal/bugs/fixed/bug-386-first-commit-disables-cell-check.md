# Bug 386: after its first commit, `map apply` checked no cell against a restored store

- **Found by:** an independent tester (a model).
- **How it showed:** etcd was restored to a probe version of cell A, whose members had since been replaced, and only the lagging cell B answered. `map apply --off --force` aborted the probe version,
  and then replaced all members of A without `--store-is-current`. 26 of 26 volumes had two primaries.
- **Cause:** The check of [bug 345](bug-345-lagging-cell-verifies-stale-store.md) covers the cells that one commit changes, and ran only for a command's first commit. The abort changed none.
- **Fix:** If the first commit needed that check, each later one makes it for the cells that the command has not checked yet. Old members that fail later do not stop their cell's change.
- **Test:** `internal/membership/operator`: `TestLaterCommitChecksEachCellOnce`.
- **Cost:** By reasoning: no request. The command can refuse after it has ended the change in progress.

A file store without an origin record gets one with its first commit, and is the original for later commands. That remains [bug 65](bug-65-restored-state-and-false-off.md).
