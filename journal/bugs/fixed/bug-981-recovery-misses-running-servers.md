# Bug 981: `cluster recover` forked the map although a running server had a newer one

**Found by** an independent tester (a model).

**Symptom.** A recovery from an old backup exited with 0. In two cases, the server regained none of its 5 leases and the deny list was lost. In the third, the
backup predated a running pod, and 5 of 5 volumes had two primaries.

**Cause.** The check of [bug 702](bug-702-recovery-forks-map.md) saw only datagrams, which a server sends to the members of its own cells. A recovery without a
survivor omitted the check.

**Fix.** Each request for a map already names the sender's version. An acceptor reports the highest of the last 2 minutes, except those of readers and denied
servers, and both kinds of recovery check it. A server whose cells are silent requests a map every 5 s. Any server also asks up to two seeds that its map
lacks, at its start and then every minute. A record without expiry would need no repetition, but a stopped server would then block every recovery.

**Test.** `TestRecoveryNeedsConfirmationAndNoLaterVersion` and `TestRecoveryHearsServerAfterRestartOfNewAcceptors`.

**Cost.** A recovery waits until each acceptor has run for 5 s. A server with retired seeds, or with host names as seeds, opens two connections a minute
([bug 987](bug-987-recovery-misses-informed-server.md) has changed that rate).
A server that has not contacted any acceptor of the recovery stays unknown ([bug 822](../open/bug-822-false-recovery-statement.md)).
