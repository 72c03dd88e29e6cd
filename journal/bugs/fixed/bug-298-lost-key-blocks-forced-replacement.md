# Bug 298: a lost signing key blocked the replacement of a lost majority

- **Found by:** an independent tester (a model).
- **How it showed:** Cells were joint, and the key and three of five old members were lost. No command could commit, and 50 of 50 volumes had no primary.
- **Cause:** A regression from the fix of bugs 283 and 284. Only an abort could be the first version of a new key, and an abort needs the old majority.
  Also, even without a change, `signing-key use` needed the majority of some cell (C1).
- **Fix:** Only `signing-key use` changes the signer. It changes no cell and starts no change. The ordinary commands then end the change with the new key.
  During a change it needs `--previous-key-is-lost`, because a key that still exists ends the change without the risks of bugs 260 and 283. It accepts `--off` as `map apply` does.
- **Tests:** `TestLostSigningKeyIsReplacedDuringChangeWithoutMajority`, `TestRecommitNeitherStartsNorAbortsChange`.
- **Cost:** By reasoning: two commands instead of one. If the flag is given while `map apply` runs, nothing aborts the change until the operator does.
  A server that trusts only the lost key loses its leases when the change ends. At least one acceptor of the map must answer.

| Bug | Case | Expected outcome |
| --- | --- | --- |
| 260 | `map apply` runs, and a holder loses its path to the joining members | `signing-key use` refuses, and `map apply` aborts. With the flag, both commands fail and name the next step; `map abort` restores the volumes. |
| 283 | Joint cells, and a server that trusts only the old key | No lease ends in `signing-key use`, with or without the flag. |
| 284 | A lost key and an unpushed joint version | The flag replaces the key and pushes nothing. `map abort` or `map apply` ends the change. |
| 298 | A lost key, joint cells and a lost majority | The flag replaces the key, and `map apply --off --force` restores the volumes. |
| 299 | `map abort` with the replaced key | Exit code 2, no commit, and no lease ends. |
