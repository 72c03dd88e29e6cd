# Bug 501: state directories from before the migration voted again

- **Found by:** a review of the map consensus (a model).
- **How it showed:** A retired pod that was restored from backups of the previous release granted leases behind a partition, so its volumes had two holders.
- **Cause:** An upgraded acceptor voted from `cluster.map`, which has no identity.
- **Fix:** Such a directory first votes when a majority of all acceptors report the same map and no promise. A restore of that majority at once stays an assumption: it equals the upgrade from `27295ca`, byte for byte. Comparing the file's birth and modification times would catch some tools, but would also stop clusters whose directories were moved.
- **Test:** `TestBackupsFromBeforeMigrationGrantNothing` in `test/runbooks`, and `TestBackupFromBeforeMigrationDoesNotVote` in `internal/node/acceptornode`.
- **Still open:** the restore of an isolated majority, as [bug 821](../open/bug-821-isolated-rollback.md).
