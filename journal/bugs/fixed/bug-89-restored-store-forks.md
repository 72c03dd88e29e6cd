# Bug 89: a restored map store started a second chain

- **Found by:** an independent tester (a model).
- **How it showed:** A backup from before the replacement of all acceptors showed them as lost, and a truthful `--off --force` built a second cluster
  for the same volumes. A restored store that had got two versions ahead could push over the live chain.
- **Cause:** Commits needed no answer from any acceptor, and a map knew only its direct predecessor's hash.
- **Fix:** Maps record 1,025 ancestors. Every commit waits for the members that it relies on, and compares their versions, in force and
  stored, with the chain. Where no member is left, an answer cannot be required: losing all acceptors must stay repairable. So the file
  store records its inode, birth time and hash, and a copy, or a store that cannot tell, then needs `--store-is-current`. `map_file` and
  the seeds count as evidence too. The runbook restores the store from the acceptors, never from a backup.
- **Test:** `internal/membership/reconfig`: `TestNothingIsCommittedWithoutAnswers`, `TestStoreThatOvertookTheClusterIsRefused`. `test/runbooks`:
  `TestRestoredFileStoreStartsNoSecondChain`, `TestEtcdSnapshotIsRestoredByRunbook`. `internal/node/acceptornode`: `TestCopiedStoreNeedsMembersOrStatement`.
- **Cost:** Map format 2, which the release cannot read: 32 bytes per version, up to 32 KiB, and up to 1,024 retired acceptors. `map abort` and
  `key deny` wait for a majority. With etcd, replacing all acceptors at once needs the statement.
