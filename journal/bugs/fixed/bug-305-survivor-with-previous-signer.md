# Bug 305: a survivor with a map of the previous signer was said to have other keys

- **Found by:** an independent tester (a model).
- **How it showed:** A joint version was never pushed, and the key and a majority were lost. After `signing-key use`, `map apply --off --force` refused the original store.
- **Cause:** `signing-key use` withholds such a version, so the survivors keep a map of the old key. `compareWithSeeds` verified it with the new key only.
- **Fix:** That comparison also accepts a signer in `cluster_public_key`, and then requires that the map is in the store's chain.
  Any other signer still stops the command, and the store must still be signed by the command's own key.
- **Test:** `internal/node/acceptornode`: `TestSurvivorWithMapOfPreviousSignerIsComparedWithChain`. `test/runbooks`: `TestMapCommandVerifiesPreviousSignerWithClusterPublicKey`.
- **Cost:** By reasoning: a second fetch from each such acceptor. The admin host must trust the old public key until the change has ended.
