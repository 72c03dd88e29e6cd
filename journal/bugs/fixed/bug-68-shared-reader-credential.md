# Bug 68: VM hosts shared one read-only credential

**Found by** a review of the release; an independent tester (a model) showed the rotation. Clients that share a credential can forge each other's answers.
The runbooks gave every VM host the same one, and a rotation copied it over a host's own, which cut that host off.

**Cause.** The runbooks, and the advice that `cluster init` prints.

**Fix.** The first deployment issues one credential per host, and the rotation issues it again under the identity that the host has. `cluster init` and the
configuration page no longer say to copy `reader.yaml`.

**Tests.** `TestKeyRotationKeepsEachCredentialsIdentity`, `TestReaderCannotAnswerAnotherReader` and the script `cluster_init`.

**Cost.** One cached key per host at its peers; see [bug 111](bug-111-work-before-authentication.md). Existing hosts keep the shared credential until an operator replaces it.
