# Bug 178: a superseded store ignored seeds whose keys it lacked

- **Found by:** an independent tester (a model), by reading the fix of bug 154.
- **How it showed:** On real acceptor nodes in a test, an unconfirmed store pushed to wiped acceptors although a seed ran with another keyring or signing key. That is the
  state of an admin host that has missed a key's replacement, and its push can start a second chain.
- **Cause:** Every error from a seed counted as silence.
- **Fix:** A seed outside the store's map that refuses the key, or serves a map with another signature, stops the command unless it has `--store-is-current`.
- **Test:** `internal/node/acceptornode`: `TestSeedWithOtherKeysStopsUnconfirmedStore`.
- **Cost:** While no cell's majority confirms the store, such an address in `acceptors` also stops `map push --follow`, until it is removed.
