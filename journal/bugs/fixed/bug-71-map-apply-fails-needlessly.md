# Bug 71: `map apply` failed after a key rotation, with an isolated etcd member, or from a second account

- **Found by:** a review of the release `27295ca` (a model).
- **How it showed:** All five runs failed while one of three etcd members had no quorum. A second account could not replace `map.store`. A waiting command kept
  its first keyring.
- **Cause:** Requests went to the etcd members in turn, with one attempt each. The file's owner was always preserved.
- **Fix:** etcd requests require a leader and are repeated; a repeated write recognizes its own result. An account that may not keep the
  owner becomes the owner, also of an export. The keyring is reloaded before each pass.
- **Test:** `internal/membership/mapstore`: `TestEtcdStoreSkipsMemberWithoutQuorum`, `TestSecondAccountCommitsToFileStore`. `internal/node/acceptornode`: `TestProcedureReloadsKeyring`.
- **Cost:** An etcd outage is reported after 15 s instead of 10 s.
