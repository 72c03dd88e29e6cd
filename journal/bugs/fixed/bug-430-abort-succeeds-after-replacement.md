# Bug 430: `map abort` succeeds although the members are already replaced

- **Found by:** an independent tester (a model), who tested the fixes of bugs 368 and 415 to 418.
- **How it shows:** One change replaces a pod's acceptors and adds another pod. A run with `--force`, or the second run after an interruption at `wait`, is interrupted at `announce`.
  `map abort` prints "No change is in progress" and exits with 0, but the cells have only their new members. A script that then stopped those froze 30 of 30 volumes,
  in 4 of 4 runs on real processes. That breaks the promise that `map abort` undoes an interrupted change or fails. After a run without that interruption, it exits with 1.
  `427732d` has no step `announce`, and exits with 1 once the store lists the new pod. Both builds exit with 0 if the second run times out at `prepare` for an acceptor of the new pod (1 run each).
- **Cause:** Those runs commit the new member sets before the homes. `hasUnstartedChange` treats the remainder as a later change, by its unlisted acceptors or,
  since the fix of [bug 418](../fixed/bug-418-abort-after-announce.md), by its announced ones. Since the fix of [bug 416](../fixed/bug-416-forced-replacement-waits-at-announce.md), a first run can get there too.
- **Tried:** No fix was tried, because the code was frozen when the bug was found.
- **Test:** `test/runbooks`: `TestAbortFailsAfterMemberSetsOfUnfinishedChangeAreCommitted`, marked as expected to fail. It covers the interruption at `prepare`; the one at `announce` has no test.

## Final fix

`map abort` is gone. `map apply` succeeds only when the map matches its topology, and the previous file undoes a change.
See [the decision](../../decisions/map-consensus.md), and `TestKilledApplyCanBeFinishedOrUndone` in `internal/membership/controller`.
