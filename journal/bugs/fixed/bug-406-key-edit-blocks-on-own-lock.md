# Bug 406: keyring edits blocked on their own lock

- **Found by:** an independent tester (a model).
- **How it showed:** Each edit waited 1 s and did not read the file store, so `key add` asked only retired acceptors and reused an ID.
- **Cause:** The check of bug 365 ran under the directory lock that the store also takes.
- **Fix:** The check runs without the lock. The save is a compare-and-swap, and the edit repeats if the file has changed.
- **Test:** `TestKeyEditReadsStoreAndRefusesAfterOneRejection`.
- **Cost:** By reasoning: concurrent edits repeat their checks.
