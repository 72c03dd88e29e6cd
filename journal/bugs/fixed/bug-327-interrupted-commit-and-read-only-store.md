# Bug 327: after an interrupted commit, a read-only store counted as restored

- **Found by:** a developer (a model), who tried the case of bug 307 with a read-only directory on real processes.
- **How it showed:** `key deny` was killed directly after its rename of `map.store`, and all acceptors were wiped. `map push` with a read-only mount of the directory,
  as in the sandbox of `volease-map-push.service`, refused with "was copied or restored". With a writable one, it succeeded.
- **Cause:** The write-ahead record counted only once a command had transferred it to `map.store.origin`.
- **Fix:** `GetOrigin` also accepts a matching write-ahead record. A copy has another inode, and the next commit truncates the record in a backup of hard links.
- **Test:** `internal/membership/mapstore`: `TestInterruptedSwapKeepsReadOnlyStoreOriginal`.
- **Cost:** By reasoning: one more `open` call per `GetOrigin`.
