# Bug 235: a member that could not vote counted for the probe

- **Found by:** an independent tester (a model).
- **How it showed:** A holder reached three of five new members, one of them in its restart wait. It lost 50 of 50 leases, and `map apply` exited with 0.
- **Cause:** The server counted replies with `IsAbstaining`. The command also accepted a confirmation from before that member's restart.
- **Fix:** Only replies of voting members count. If the command sees a new member stop voting before the joint version is in force, it starts its check again after two renewal intervals and a poll.
- **Test:** `internal/membership/reconfig`: `TestMemberInRestartWaitConfirmsNoProbe`, `TestConfirmationDoesNotOutliveNewMember`.
- **Cost:** Such a failure delays a change by 6.5 s with the default timing. A member that fails after the last check is still a failure of the joint cell's quorum.
