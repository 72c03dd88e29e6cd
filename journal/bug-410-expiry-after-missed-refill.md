# Bug 410: a crash freezes volumes if the holder missed a restarted member (partly fixed)

- **Found by:** an independent tester (a model), on real processes.
- **How it showed:** In a cell of three, the primary could not reach a1 from 9 to 17.5 s after a1's restart, and was then killed. Its standby paused from 6 to 12 s after that.
  `ok-to-stop a2` approved at the expiry. After that restart, the standby held 0 of 10 volumes, in 3 of 3 runs.
- **Cause:** The rule of [bug 381](bug-381-release-after-missed-refill.md) applied only to releases. An expiry also removes the records that show the failed path.
- **Fix:** The census marks expiries, and the rule applies to them. Only `extendRefills` reads the mark.
- **Tests:** `internal/control`: `TestRefillAwaitsSuccessorOfMissedExpiry`. `internal/acceptornode`: `TestHolderSilencesOmitReleasesAndOldExpiries` now expects the mark.
  The first step of `TestSurveyFleetExtendsRefillForFailedHolderInCensus` expected no extension for an expiry that only the peers had, which is this bug. All members now have that expiry.
  On real processes, all 10 volumes failed over in 3 of 3 runs.
- **Cost:** That step took 32 s instead of 25 s, and 14 s without the failed path.
  By reasoning, any expiry that only a peer has logged, even without a generation, can show a member as `refilling` during its first 18 s of readiness.
- **Still open,** by reasoning: The limits of bug 381 apply: a member that has been ready for 18 s, or has another ended or overdue lease of that server in the cell.
  `TestRefillAwaitsSuccessorOfExpiryAfterLongPartition` is marked as expected to fail. A fix needs a comparison of the members' generations, which was not tried.
  The tester also froze the volumes by pacing with `status --wait`, which succeeds before the expiry. The rule omits overdue leases, because a live holder that misses one peer causes them too.
