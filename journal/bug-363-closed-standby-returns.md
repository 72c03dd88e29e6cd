# Bug 363: `HasStandby` returned for a closed standby (partly open)

- **Found by:** an independent tester (a model).
- **How it showed:** One of three acceptors missed a standby's `Close`. If another was down, a new term reported the standby for 21 to 29 s. If another failed later, the holder reported it again for up to 3 s.
- **Cause:** A new term saw no retraction, so it started no check. A denying member's silence restored the report before the check.
- **Fix:** Acceptances that disagree count as a dispute. A change of the silent or active members does not restore a disputed report: a check must (S8).
- **Test:** `test/protocol`: `TestClosedStandbyDoesNotReturnAfterMemberFailure` and `TestNewTermChecksDisputedStandby`.
  On real processes no lease of 100 reports the standby after a later kill or restart, and new terms stopped after 0.4 s in one run.
- **Cost:** By reasoning: a new term with undecided reports runs the checks of bug 312. A live standby whose report was disputed can show one tick later.

## What remains

A new term reports the standby until its first check has failed: up to a renewal interval plus 1 s. `TestNewTermNeverReportsClosedStandby` marks this.

The reports are the same as for a live standby that reaches another majority. Two fixes were considered, but not tried.
Hiding the report until a check would hide that standby. A check at the grant would add requests for each lease to a mass takeover.
