# Bug 191: a former store pushed although its own acceptors refused its key

- **Found by:** an independent tester (a model).
- **How it showed:** Another admin host had replaced three of five acceptors and rotated the key. Those three returned wiped and with the old keyring, and so did a server.
  `map push` on the former host gave them version 1, and 50 of 50 volumes had two holders.
- **Cause:** The fix of [bug 178](bug-178-seeds-with-other-keys.md) exempted the acceptors of the store's map, because they are reported as blockers. A blocker does not stop a push.
- **Fix:** While no cell's majority confirms the store, any seed or acceptor of the map that has other keys stops the command, unless it has `--store-is-current`.
- **Test:** `internal/node/acceptornode`: `TestListedAcceptorWithOtherKeysStopsUnconfirmedStore`.
- **Cost:** At a first deployment, or after every cell has lost its majority, one acceptor with a wrong key stops the push until it is corrected or stopped.
