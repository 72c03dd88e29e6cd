# Bug 193: the key rotation skipped the keyring that a server used

- **Found by:** an independent tester (a model).
- **How it showed:** After the documented rollback and a second upgrade, the rotation's runbook exited with 0, and 50 of 50 volumes froze.
- **Cause:** It updated only `credential.yaml` if that file existed. The rollback leaves that file behind, and the server uses `keyring.yaml`.
- **Fix:** It also updates `keyring.yaml` if a configuration on the host names it. Updating an unused one would give the new member key to a server that has moved to its own credential.
  The runbook still does not ask processes which key they use: one that has not been restarted since its `keyring_file` changed is cut off.
- **Test:** `test/runbooks`: `TestKeyRotationUpdatesKeyringBesideUnusedCredential`.
- **Cost:** None.
