# Bug 75: a restored etcd store refused every commit

- **Found by:** a review of the release `27295ca` (a model).
- **How it showed:** After the runbook's restore, `map apply` reported another operator.
- **Cause:** The swap compared a digest in a second key, and a pipe had appended a newline to it.
- **Fix:** The swap compares the map itself and then its revision. The second key is no longer used.
- **Test:** `internal/membership/mapstore`: `TestEtcdStoreAcceptsMapThatAnOperatorPut`. `test/runbooks`: `TestEtcdSnapshotIsRestoredByRunbook`.
- **Cost:** One more read per commit. The release's commands cannot commit to a store that this build has written.
