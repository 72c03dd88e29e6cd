# Bug 309: released volumes count as without a primary after restarts

- **Found by:** an independent tester (a model), in the fix of [bug 261](../fixed/bug-261-restart-before-first-expiry-check.md).
- **How it showed:** In a cell of three, one member missed the release of 10 volumes, the second restarted, and the third was down when the first returned.
  `status` reported `degraded` and 10 volumes without a primary in 2 of 2 runs, and `ok` without the second member's restart.
- **Cause,** by reading: A restart erases `releaseBounds`, and the copy of the log does not restore them. The member answers `EvidenceUnseen` for a term whose release it had acknowledged.
  The false entry becomes `agreementPresumed`, and the third member copies it.
- **Fix:** The copy of the log includes each source's release bounds, after a restart and for a joined cell. A member answers `EvidenceUnseen` only after that copy.
  A source sends its 16 highest bounds and one bound for all other prefixes, so the summary covers every release.
- **Rejected:** Withholding `EvidenceUnseen` after a restart hides real vacancies also where nothing was released. All 65,536 bounds would take minutes per peer at the paced rate.
- **Real processes,** one run each: `degraded` with 10 volumes before, and `ok` with 0 after.
- **Tests:** `test/protocol`: `TestMissedReleaseIsNotCountedAfterRestartOfOtherMembers`, which now includes the copy that a node makes, and `TestVacancyOfBareMajorityIsVerifiedAfterRestartOfOtherMembers`.
  `internal/node/acceptornode`: `TestExpiryCopyIncludesReleaseBounds`. `internal/engine/acceptor`: `TestReleaseSummaryCoversAllReleasesAfterTwoCopies`.
- **Cost,** by calculation: 450 bytes per source, which add 0.3 s to a paced copy with 4 peers and up to 5 s with 16.
  The common bound widens the open part of [bug 261](../fixed/bug-261-restart-before-first-expiry-check.md): a tie is ambiguous for a term with more than 16 higher released counters before the copy. That includes minimum tokens.
- **Limit:** If the whole majority that saw a release is down or restarting at once, no reachable process knows of it. The logs then equal those after a crash of the holder, and the volume counts.
  `TestMissedReleaseIsNotCountedAfterRestartOfMajority` shows this, and is marked as expected to fail.

**Fix:** The expiry log is deleted. Acceptors keep no history of leases, so there is none to copy, compare or lose. The [inventory](../../decisions/inventory.md) replaces it, and `TestMissedReleaseAndDeletionAreNotListedAfterRestartOfMajority` covers this fault.
