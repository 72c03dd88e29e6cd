# Bug 439: `map apply --resume` succeeds after the abort of a retirement

- **Found by:** an independent tester (a model), who tested the fix of [bug 431](../fixed/bug-431-resume-succeeds-after-abort.md).
- **How it shows:** A change that retires one of two pods is interrupted at `wait`, and aborted. All acceptors answer. `map apply --resume` then prints "Nothing to change" and exits with 0,
  instead of failing with "keep its old members running". A script that then stopped the old members froze 30 of 30 volumes, in 2 of 2 runs on real processes.
  The command does not list them as safe to stop. It exits with 1 if the change had also added the remaining pod.
- **Cause:** `runMapApply` reports the abort only if it retired acceptors or kept announced ones. The abort of a change that adds no acceptor does neither.
  The fix of bug 431 is incomplete. By reading, this is no regression: the condition on retired acceptors dates from `4f84631`.
- **Tried:** No fix was tried, because the code was frozen when the bug was found.
- **Test:** `test/runbooks`: `TestResumeFailsAfterAbortOfRetirement`, marked as expected to fail.

## Final fix

`--resume` is gone. `map apply` succeeds only when the map matches its topology.
See [the decision](../../decisions/map-consensus.md), and `TestKilledApplyCanBeFinishedOrUndone` in `internal/membership/controller`.
