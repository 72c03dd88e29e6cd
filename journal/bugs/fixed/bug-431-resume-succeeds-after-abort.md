# Bug 431: `map apply --resume` succeeds after an abort

- **Found by:** an independent tester (a model), who tested the fixes of bugs 368 and 415 to 418.
- **How it showed:** A move to a new pod is interrupted at `wait`, and aborted while that pod is unreachable. `map apply --resume` then prints "Nothing to change" and exits with 0,
  instead of failing with "keep its old members running". A script that then stopped the old members froze 30 of 30 volumes, in 2 of 2 runs on real processes.
  The command does not list them as safe to stop. It exits with 1 if the new pod answered the abort. It is a regression: `427732d` exits with 1.
- **Cause:** `runMapApply` reported the abort only if `Result.Retired` was not empty. Since the fix of [bug 368](bug-368-lost-version-with-new-home.md),
  `commitMemberSets` keeps silent announced acceptors, so that abort retires none.
- **Fix:** Announced acceptors that the abort kept count like retired ones there.
- **Test:** `test/runbooks`: `TestResumeFailsAfterAbortOfMoveToNewPod`.
- **Cost:** None.
