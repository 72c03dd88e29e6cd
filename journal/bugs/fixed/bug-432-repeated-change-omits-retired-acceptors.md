# Bug 432: a repeated forced change lists no acceptor as safe to stop

- **Found by:** an independent tester (a model), who tested the fixes of bugs 368 and 415 to 418.
- **How it shows:** `map apply --off --force` replaces a pod's acceptors, adds another pod, and is interrupted at `announce`. The second run completes the change, but neither it nor a third
  lists the retired acceptors (2 of 2 runs on real processes), so the runbook's loop would stop none. Without the interruption, only the first run lists them. No lease is affected.
  It is a regression: at `427732d`, each repeated run lists them.
- **Cause:** Since the fix of [bug 416](../fixed/bug-416-forced-replacement-waits-at-announce.md), a version before the last one retires them. `publishMap` lists only those that this run, or the last change's version, has removed.
- **Tried:** No fix was tried, because the code was frozen when the bug was found.
- **Test:** `internal/membership/reconfig`: `TestRepeatedForcedChangeListsRetiredAcceptors`, marked as expected to fail.

## Final fix

The forced change and its step `announce` are gone. `ok-to-stop` says whether an acceptor may stop.
See [the decision](../../decisions/map-consensus.md), and `TestKilledRecoveryCanBeRepeated` in `internal/membership/controller`.
