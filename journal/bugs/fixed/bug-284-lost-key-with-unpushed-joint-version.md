# Bug 284: a lost signing key could not be replaced after an unpushed joint version

- **Found by:** an independent tester (a model).
- **How it showed:** `signing-key use` demanded the end of the change, and `map abort` and `map apply` could not verify the store.
- **Cause:** Only `signing-key use` verified the store with `cluster_public_key`. It tested the acceptors' trust with a push of the stored map, which would have started the change.
- **Fix:** `signing-key use --previous-key-is-lost` signs the joint version and does not push it. A push without a map tests the acceptors' trust.
  The first fix let `map abort` change the signer, which caused bugs [298](bug-298-lost-key-blocks-forced-replacement.md) and 299.
- **Tests:** `TestChangeWithLostSigningKeyIsAborted`, `TestLostSigningKeyIsNotReplacedByUntrustedKey`.
- **Cost:** Acceptors of earlier builds refuse a push without a map, so an upgrade must be complete before the key is replaced.
