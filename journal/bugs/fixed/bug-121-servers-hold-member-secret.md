# Bug 121: every server held the acceptors' secret

**Found by** an independent tester (a model). Any storage server could act as any node.

**Cause.** There was one keyring for acceptors and servers.

**Fix.** [Server credentials](../../decisions/server-credentials.md), which the first deployment issues. Servers of an earlier deployment get theirs with the runbook "Excluding a server".

**Tests.** `TestServerCredentialPermitsOnlyItsOwnIdentity`, `TestSecretOfOneCredentialIsInvalidInAnother`, and on real processes `TestReplaceMemberKeyringByServerCredential`.

**Cost.** Eight bytes in a datagram's header, and one cached key per peer.
