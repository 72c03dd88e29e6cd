# Bug 381: a release freezes volumes if the holder missed a restarted member

- **Found by:** an independent tester (a model), on real processes.
- **How it showed:** In a cell of three, the primary could not reach a1 from 9 to 17.8 s after a1's restart. It released at 17.5 s, while its standby paused for 7 s.
  `ok-to-stop a2` approved at once. After that restart, the standby held 0 of 10 volumes, in 3 of 3 runs.
- **Cause:** The fix of bug 317 assumed that a renewal from after a member's refill time had reached that member. The release removes the records that show the failed path.
- **Fix:** The census marks releases. A survey also extends the refill of a member that has no released, overdue or expired lease of the releaser in that cell.
- **Tests:** `internal/node/control`: `TestRefillAwaitsSuccessorOfMissedReleaser`. `internal/node/acceptornode`: `TestHolderSilencesMarkGenerationRelease`.
  On real processes, all 10 volumes failed over in 3 of 3 runs, and none in one run without the fix.
- **Cost:** That step took 32 s instead of 17 s, and an unchanged 14 s without the failed path.
  By reasoning, a release between two censuses of one survey can show a member as `refilling` once, during its first 18 s of readiness.
- **Open until the final fix,** by reasoning: The extension ends when the member has been ready for 18 s. `TestRefillAwaitsSuccessorOfReleaserAfterLongPartition` is marked as expected to fail.
  Applying the rule to all members was not run: censuses are not simultaneous, so releases would make `status` report healthy clusters as `degraded`.
  Another released, overdue or expired lease with the same server name and cell at that member also hides the gap. A fix needs a comparison of the members' generations.

## Final fix

`ok-to-stop` makes the remaining members read their peers' generations (G6); see [the decision](../../decisions/generation-recovery.md). The extension of the refill and its tests are deleted.
Tests: `TestRequestedPassRecoversTermThatMemberMissed` and, on real processes, `TestGenerationsSurvivePacedRestartsWithoutHolder`.
