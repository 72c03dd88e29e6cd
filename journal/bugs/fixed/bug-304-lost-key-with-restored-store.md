# Bug 304: a lost signing key and a restored store blocked the recovery of a majority

- **Found by:** an independent tester (a model).
- **How it showed:** The key was lost, the store was restored, and three of five acceptors were lost or wiped. No command could commit, and 50 of 50 volumes had no primary.
- **Cause:** `signing-key use` made the check of [bug 89](bug-89-restored-store-forks.md), but lacked `--store-is-current`. The commands with that flag need the key that signed the map.
- **Fix:** `signing-key use` accepts the flag. An acceptor, a seed or `map_file` that contradicts the store still stops the commit.
- **Test:** `test/runbooks`: `TestSigningKeyUseAcceptsStoreIsCurrent`.
- **Cost:** By reasoning: a false statement has the same consequences as in `map apply`.
