# Bug 410: a crash freezes volumes if the holder missed a restarted member

- **Found by:** an independent tester (a model), on real processes.
- **How it showed:** In a cell of three, the primary could not reach a1 from 9 to 17.5 s after a1's restart, and was then killed. Its standby paused from 6 to 12 s after that.
  `ok-to-stop a2` approved at the expiry. After that restart, the standby held 0 of 10 volumes, in 3 of 3 runs.
- **Cause:** The rule of [bug 381](bug-381-release-after-missed-refill.md) applied only to releases. An expiry also removes the records that show the failed path.
- **Fix:** The census marks expiries, and the rule applies to them. Only `extendRefills` reads the mark.
- **Tests:** `internal/node/control`: `TestRefillAwaitsSuccessorOfMissedExpiry`. `internal/node/acceptornode`: `TestHolderSilencesOmitReleasesAndOldExpiries` now expects the mark.
  The first step of `TestSurveyFleetExtendsRefillForFailedHolderInCensus` expected no extension for an expiry that only the peers had, which is this bug. All members now have that expiry.
  On real processes, all 10 volumes failed over in 3 of 3 runs.
- **Cost:** That step took 32 s instead of 25 s, and 14 s without the failed path.
  By reasoning, any expiry that only a peer has logged, even without a generation, can show a member as `refilling` during its first 18 s of readiness.
- **Open until the final fix,** by reasoning: The limits of bug 381 apply: a member that has been ready for 18 s, or has another ended or overdue lease of that server in the cell.
  `TestRefillAwaitsSuccessorOfExpiryAfterLongPartition` is marked as expected to fail. A fix needs a comparison of the members' generations, which was not tried.
  The tester also froze the volumes by pacing with `status --wait`, which succeeds before the expiry. The rule omits overdue leases, because a live holder that misses one peer causes them too.
- **Open until the final fix,** found by an independent tester (a model) on real processes: A copy of the missed expiry itself disables the rule.
  a1 was partitioned from all hosts from 9 s after its restart until 0.6 to 2.5 s after the killed holder's deadline. The standby paused from 6 to 14 s after the kill.
  a1 then copied its peers' expiry logs, which restores no generation, but `hasMissedEndedTerm` treats the copied entry as a term that a1 has seen.
  `ok-to-stop a2` approved, and the standby held 0 of 10 volumes 30 s after that restart, in 9 of 15 runs. Before the fix: 2 of 2.
  All 10 failed over without the partition (1 run), with a partition from only the holder (4), and without the second restart (4).
  `TestCopiedExpiryKeepsRefillExtension` is marked as expected to fail.
- **Check of the test changes,** by that tester: Each test has the same result as before on four mutants. But the new first step of `TestSurveyFleetExtendsRefillForFailedHolderInCensus`
  imports the expiry at the restarted member and expects no extension, which is the case above. With its fix, that step needs an expiry of the member's own record.

## Final fix

`ok-to-stop` makes the remaining members read their peers' generations (G6); see [the decision](../../decisions/generation-recovery.md). The extension of the refill and its tests are deleted.
Tests: `TestRequestedPassRecoversTermThatMemberMissed` and, on real processes, `TestGenerationsSurvivePacedRestartsWithoutHolder`.
