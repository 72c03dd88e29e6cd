# Bug 319: a lost signing key could not be replaced if all acceptors were lost

- **Found by:** an independent tester (a model).
- **How it showed:** `signing-key use --off a1,a2,a3 --store-is-current` and `map apply --force` refused, and 50 of 50 volumes had no primary. With the key or one acceptor, all recovered.
- **Cause:** `checkSigningKeyIsTrusted` required an answer from one acceptor, even if all were declared off.
- **Fix:** It needs none if `--off` names every acceptor and `--store-is-current` is set. The check only keeps running acceptors able to follow the map.
  The new version changes no cell, and the comparisons with `map_file` and the seeds still precede it. `map apply --off --force` then waits as it does with the previous key.
  `--store-is-current` is required even for an original store, because a former one would otherwise become usable with the cluster's next key without any false statement.
- **Test:** `internal/node/acceptornode`: `TestLostSigningKeyIsReplacedWithAllAcceptorsOff`, `TestSigningKeyReplacementWithoutAcceptorsNeedsBothStatements`.
- **Cost:** None.
