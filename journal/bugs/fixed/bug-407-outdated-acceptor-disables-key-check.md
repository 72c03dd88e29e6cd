# Bug 407: one outdated acceptor disabled the key check

- **Found by:** an independent tester (a model).
- **How it showed:** Four acceptors rejected an outdated keyring and one accepted it. `key add` reused an ID, and all leases ended after a restart.
- **Cause:** The check refused only if no acceptor accepted the keyring.
- **Fix:** One rejection refuses the edit.
- **Test:** `TestKeyEditReadsStoreAndRefusesAfterOneRejection`.
- **Cost:** An acceptor that has missed a whole rotation blocks edits until it gets the keyring or stops.
