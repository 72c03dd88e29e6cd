# Bug 864: `key rotate --force` could not revoke a running acceptor

- **Found by:** an independent tester (a model).
- **How it showed:** With one of six acceptors left out, the first step failed, and that acceptor's keyring stayed valid.
- **Cause:** An acceptor that refused the new key was always pending.
- **Fix:** With `--force`, an unlisted one counts like one that is down. Each cell still needs a majority, and the command still names it and exits with 1.
- **Test:** `TestForcedKeyRotationRevokesRunningAcceptor`.
- **A second case:** A second tester found that the preparation of [bug 865](bug-865-repeated-rotation-deletes-used-key.md) waited for that acceptor, which has its key. An unlisted acceptor now delays no step of a forced rotation (`TestForcedKeyRotationWithFullFilesRevokesRunningAcceptor`).
