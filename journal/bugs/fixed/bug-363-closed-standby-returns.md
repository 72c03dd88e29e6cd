# Bug 363: `HasStandby` returned for a closed standby

- **Found by:** an independent tester (a model).
- **How it showed:** One of three acceptors missed a standby's `Close`. If another was down, a new term reported the standby for 21 to 29 s. If another failed later, the holder reported it again for up to 3 s.
- **Cause:** A new term saw no retraction, so it started no check. A denying member's silence restored the report before the check.
- **Fix:** A change of the silent or active members does not restore a disputed report: a check must (S8).
- **Test:** `test/protocol`: `TestClosedStandbyDoesNotReturnAfterMemberFailure`.
  On real processes no lease of 100 reports the standby after a later kill or restart.
- **Cost:** By reasoning: a live standby whose report was disputed shows only once a check passes, on the next tick at the earliest.

## What remained

A new term reported the standby as before, for 21 to 29 s. `TestNewTermChecksDisputedStandby` and `TestNewTermNeverReportsClosedStandby` marked this.
Counting acceptances that disagree as a dispute cut that to 4 s, but caused [bug 400](bug-400-new-term-hides-live-standby.md) and was reverted.

The reports are the same as for a live standby that reaches another majority. Two other fixes were considered, but not tried.
Hiding the report until a check would hide that standby. A check at the grant would add requests for each lease to a mass takeover.

## The fix

An acceptor now reports only a standby that has missed no heartbeat. It remembers each report that omitted one, and sends another when that standby's
next heartbeat arrives. The two tests above pass, and `TestNewTermReportsStandbyThatReturns` covers the return. A term that begins within 4 s of the
missed `Close` can still report the standby, as it would one that has crashed.
