# Bug 284: a lost signing key could not be replaced after an unpushed joint version

- **Found by:** an independent tester (a model).
- **How it showed:** `signing-key use` demanded the end of the change, and `map abort` and `map apply` could not verify the store.
- **Cause:** Only `signing-key use` verified the store with `cluster_public_key`. It tested the acceptors' trust with a push of the stored map, which would have started the change.
- **Fix:** `map abort` also accepts a store that another key in `cluster_public_key` has signed, if every acceptor that answers trusts its own key. A push without a map tests that.
  See [bug 283](bug-283-signing-key-abort-ends-leases.md) for the rule.
- **Tests:** `TestChangeWithLostSigningKeyIsAborted`, `TestAbortRefusesSigningKeyThatAcceptorDoesNotTrust`.
- **Cost:** Acceptors of earlier builds refuse a push without a map, so an upgrade must be complete before the key is replaced.
