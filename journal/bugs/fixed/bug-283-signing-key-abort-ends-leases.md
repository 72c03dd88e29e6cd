# Bug 283: the abort in `signing-key use` ended the leases of a server without the new key

- **Found by:** an independent tester (a model).
- **How it showed:** The key was replaced while cells were joint. An agent with only the old public key lost 50 of 50 leases.
- **Cause:** A regression from the fix of bug 260. The abort changed the cells' epochs in a version that the agent could not verify.
- **Fix:** `signing-key use` changes no cell. See [bug 298](bug-298-lost-key-blocks-forced-replacement.md) for the rule.
  A replacement directly after a change had the same effect on a server that had not fetched the last version yet, so the command first waits until the censuses show none.
- **Tests:** `TestNewSigningKeyIsRefusedUntilChangeEnds`, which replaces `TestNewSigningKeyAbortsStartedChange`, and `TestRecommitLetsServersFetchAbort`.
- **Cost:** By the rule, not measured: one more command during a change, one census per acceptor, and a wait of up to a lease duration for servers with an earlier configuration.
  If the old key is lost while cells are joint, no version that ends the change can reach a server that trusts only that key.
