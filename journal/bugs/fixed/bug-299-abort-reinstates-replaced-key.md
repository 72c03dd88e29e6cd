# Bug 299: `map abort` signed with the replaced key again

- **Found by:** an independent tester (a model).
- **How it showed:** An admin host still had the replaced key, and the acceptors trusted both. `map abort` succeeded there, and a server with only the new public key lost 50 of 50 leases.
- **Cause:** A regression from the fix of bug 284. `map abort` accepted a store under any trusted key, and could not distinguish a replaced key from a new one.
- **Fix:** `map abort` verifies the store with its own key only. See [bug 298](bug-298-lost-key-blocks-forced-replacement.md) for the rule.
- **Test:** `test/runbooks`: `TestReplaceLostSigningKey`.
- **Cost:** None.
