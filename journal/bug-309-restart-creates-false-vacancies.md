# Bug 309: released volumes count as without a primary after restarts (open)

- **Found by:** an independent tester (a model), in the fix of [bug 261](bug-261-restart-before-first-expiry-check.md).
- **How it showed:** In a cell of three, one member missed the release of 10 volumes, the second restarted, and the third was down when the first returned.
  `status` reported `degraded` and 10 volumes without a primary in 2 of 2 runs, and `ok` without the second member's restart.
- **Cause,** by reading: A restart erases `releaseBounds`, and the copy of the log does not restore them. The member answers `EvidenceUnseen` for a term whose release it had acknowledged.
  The false entry becomes `agreementPresumed`, and the third member copies it.
- **Fix:** None has been tried. Withholding `EvidenceUnseen` after a restart would hide real vacancies in a rolling restart, which is worse. Copying the bounds with the log is a candidate.
- **Test:** `test/protocol`: `TestMissedReleaseIsNotCountedAfterRestartOfOtherMembers` is marked as expected to fail.
