# Bug 157: timeouts delayed the abort for stranded holders

- **Found by:** an independent tester (a model), while trying to break the fix of bug 95.
- **How it showed:** With one unanswered UDP probe, the abort came 11 s after the commit of the joint version, and leases expired.
- **Cause:** Two probes lay between the push and the abort, and the timeout counted only the pauses between polls.
- **Fix:** The timeout runs on a clock from before the push. Until the abort is pushed, no UDP port is probed and `--off` is not checked with other acceptors.
- **Test:** `internal/membership/reconfig`: `TestSlowCensusDoesNotDelayStrandedAbort`. `internal/node/acceptornode`: `TestUDPPortsAreProbedOnlyBeforeJointPush`.
- **Cost:** None. A map store that takes seconds to commit still delays the abort.

The probe version of [bug 95](bug-95-unusable-new-members.md) has since replaced the check after the joint push. In `internal/membership/reconfig`, this case is now in `TestChangeIsAbortedBeforeStrandedHolderLosesLeases`.
