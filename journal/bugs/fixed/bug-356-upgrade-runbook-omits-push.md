# Bug 356: after a second upgrade by the runbook, the original store counted as restored

- **Found by:** an independent tester (a model).
- **How it showed:** After an upgrade, a rollback, a change by `27295ca` and another upgrade, three of five acceptors were wiped. Both kinds of push
  refused the store, and no volume had a primary. The block's `ln -s` also created `cluster/cluster`, and failed in the next run.
- **Cause:** `27295ca` does not update `map.store.origin`, and the runbook omitted the `map push` that does. The service has a read-only file system.
- **Fix:** The block runs `map push`, and replaces the link with `ln -sfT`.
- **Test:** `TestSecondUpgradeMarksStoreAsOriginal`. The runbook tests now run the real `ln`.
- **Cost:** The block stops before it enables the service if an acceptor does not answer for 2 minutes.
