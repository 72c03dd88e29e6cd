# Bug 972: `cluster recover` took silence as proof that no later pod runs

- **Found by:** a developer and an independent tester (models), after the fix of [bug 987](bug-987-recovery-misses-informed-server.md).
- **How it showed:** No old address survived, and the backup predated a running pod. 5 of 5 volumes had two primaries if, within the last minute, the new acceptors
  had restarted, had lacked the current keyring, or had last heard an earlier version. The same happened if no server had the new addresses, or if the old
  acceptors were reimaged with a keyring from before a rotation.
- **Cause:** The recovery succeeded unless a server had objected, and a server omitted a seed for a minute after any connection.
- **Fix** ([decision](../../decisions/confirmed-recovery.md)):
  - A recovery without a surviving address refuses unless a server reports its version while the command listens.
  - A server reports to every unlisted seed every 3 s, and keeps no state about that. The command always listens for longer, and starts over if an acceptor restarts.
  - An acceptor also records the version of a report that fails authentication. A peer whose key is rejected sends such a report.
- **Test:** `TestRecoveryNeedsConfirmationAndNoLaterVersion`, `TestRecoveryHearsServerAfterRestartOfNewAcceptors`, `TestRecoveryWithoutSurvivorNeedsFreshReport`,
  `TestVersionReportCountsOnlyForAuthenticatedServer` and `TestPeerThatRejectsKeyLearnsVersion`.
- **Cost:**
  - One more endpoint and status field. A recovery without a surviving address needs one running server of this release.
  - Every recovery without a majority listens for 5.5 s and a renewal interval, which is up to 5 s longer.
  - Every 3 s, a server resolves each seed that is a host name, and connects to each address that its map lacks.
  - Anybody who knows the cluster's ID can make such a recovery refuse. The error names that host.
- **What remains:** [Bug 1002](bug-1002-recovery-accepts-any-confirmation.md), [bug 1003](bug-1003-recovery-ignores-replacements.md) and [bug 822](../open/bug-822-false-recovery-statement.md).
