# Bug 241: the key rotation gave the members' key to the host of a retired acceptor

- **Found by:** an independent tester (a model).
- **How it showed:** A server with its own credential had once run an acceptor. Each rotation gave it the members' keyring, so it could evade `key deny`.
- **Cause:** The fix of [bug 193](bug-193-rotation-skips-keyring-in-use.md) took the unused `acceptor.yaml` for a configuration that needs the keyring.
- **Fix:** The runbook ignores that file. Current acceptors get the keyring from their own loop.
- **Test:** `TestKeyRotationUpdatesKeyringBesideUnusedCredential`.
- **Cost:** None.
