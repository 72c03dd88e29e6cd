# Bug 165: a missing census or a timeout ended the check of the holders

- **Found by:** an independent tester (a model), while trying to break the fixes of bugs 95 and 156.
- **How it showed:** Servers did not reach the new members. With one member down, or the admin host cut off for 2 s, `map apply` exited with 0 and 50 of 50
  volumes froze. The end of `map push --wait` during the check left the joint version in force, with the same result.
- **Cause:** A member without a census counted as reached, and a server that one poll did not list was cleared for good. The check ran under the command's context.
- **Fix:** Only renewals at a majority of the new set, or censuses of the old set without its leases, clear a server. A silent member counts with its last census, if it has one.
  `map apply` checks again before `publish`, which also covers a path that fails later. A timeout or a first signal waits for the check and its abort.
- **Test:** `internal/membership/operator`: `TestMissingCensusClearsNoServer`. `internal/membership/reconfig`: `TestChangeIsNotCompletedWhileVolumesAreFrozen`.
  `test/operations`: `TestInterruptedChangeIsAbortedForStrandedHolder`.
- **Cost:** By reasoning: one more round of censuses per change. A change is aborted needlessly if the new members' censuses are missing, or take over 1 s, throughout the check.
  An interrupted command can run for up to a lease and 5 s more; a second signal ends it at once.

The probe version of [bug 95](bug-95-unusable-new-members.md) has since replaced the check after the joint push. In `internal/membership/reconfig`, this case is now in `TestMissingCensusClearsNoServer`, `TestChangeIsNotCompletedWhileVolumesAreFrozen` and `TestCommandKilledWithStrandedHolderLosesNoLease`.
