# Bug 132: the runbooks replaced an acceptor's keyring with a server's credential

**Found by** an independent tester (a model), on hosts that run both an acceptor and a storage server.

**Cause.** Both files were copied to `/etc/volease/keyring.yaml`. The acceptor then could not restart, and a rotation cut one of the two off.
The rotation also took a failed `ssh` for a server without a credential, and sent it the members' keyring.

**Fix.** A server's credential is `credential.yaml`. A server gets the members' keyring only if its key file has been read and names no server; any
failure stops the rotation. Both key runbooks also update the other admin hosts, which they had left with the old keys.

**Tests.** `TestKeyRotationKeepsEachCredentialsIdentity`, `TestKeyRotationChangesNothingAfterUnusableHost` and `TestReplaceLostSigningKey`.

**Cost.** None. No release had server credentials.
