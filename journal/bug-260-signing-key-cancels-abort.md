# Bug 260: `signing-key use` cancelled the abort of a joint version

- **Found by:** an independent tester (a model).
- **How it showed:** The key was replaced while a holder had lost its path to the joining members. `map apply` exited with 2, the cells stayed joint, and 50 of 50 volumes had no primary.
- **Cause:** `map apply` can neither verify nor follow a version under the new key, and no other command aborted the change.
- **Fix:** `signing-key use` aborts a change in progress after its own commit. A refusal would leave no way to end a change whose key is lost.
- **Test:** `internal/acceptornode`: `TestNewSigningKeyAbortsStartedChange`.
- **Cost:** The change must be applied again. If the command fails between its two commits, `map abort` or `map apply` must end the change.
