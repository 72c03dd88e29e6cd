# Bug 319: a lost signing key cannot be replaced if all acceptors are lost (open)

- **Found by:** an independent tester (a model).
- **How it showed:** `signing-key use --off a1,a2,a3 --store-is-current` and `map apply --force` refused, and 50 of 50 volumes had no primary. With the key or one acceptor, all recovered.
- **Cause:** `checkSigningKeyIsTrusted` requires an answer from one acceptor, even if all are declared off.
- **Fix:** None has been tried. The check could pass if `--off` names every acceptor.
- **Test:** `internal/acceptornode`: `TestLostSigningKeyIsReplacedWithAllAcceptorsOff`, marked as expected to fail.
- **Cost:** None.
