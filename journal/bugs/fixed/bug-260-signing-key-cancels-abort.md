# Bug 260: `signing-key use` cancelled the abort of a joint version

- **Found by:** an independent tester (a model).
- **How it showed:** The key was replaced while a holder had lost its path to the joining members. `map apply` exited with 2, the cells stayed joint, and 50 of 50 volumes had no primary.
- **Cause:** `map apply` can neither verify nor follow a version under the new key, and no other command aborted the change.
- **Fix:** `signing-key use` refuses during a change. The first fix made it abort the change, which caused [bug 283](bug-283-signing-key-abort-ends-leases.md).
- **Test:** `internal/node/acceptornode`: `TestNewSigningKeyIsRefusedUntilChangeEnds`.
- **Cost:** The change must be finished or aborted first.
