# Bug 864: `key rotate --force` could not revoke a running acceptor

- **Found by:** an independent tester (a model).
- **How it showed:** With one of six acceptors left out, the first step failed, and that acceptor's keyring stayed valid.
- **Cause:** An acceptor that refused the new key was always pending.
- **Fix:** With `--force`, an unlisted one counts like one that is down. Each cell still needs a majority, and the command still names it and exits with 1.
- **Test:** `TestForcedKeyRotationRevokesRunningAcceptor`.
