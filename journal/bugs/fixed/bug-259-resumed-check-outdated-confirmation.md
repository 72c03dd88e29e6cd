# Bug 259: a resumed command accepted a confirmation from before a member's restart

- **Found by:** an independent tester (a model).
- **How it showed:** A holder reached three of five new members. One restarted just before `map apply` was resumed at `probe`, and the holder lost 50 of 50 leases.
- **Cause:** The command compared the voting members only with those of its own earlier surveys.
- **Fix:** If a new member cannot vote at the first survey of a resumed run, confirmations count only after two renewal intervals and a poll. `map push` waits for that too.
  The new timing made seed 28 of the random test wipe all members of a joint cell. They abstained until a push, which waited for confirmations, so the change was aborted. The check now skips a cell whose old majority has no map.
- **Test:** `internal/membership/reconfig`: `TestResumedChangeIgnoresConfirmationWithStoppedMember`, `TestPushStartsChangeWhileNewMemberIsDown`, `TestRandomFaultsWithProbeVersionNeverGiveTwoHolders`.
- **Cost:** 6.5 s with the default timing, for a command that resumes before the joint version is in force while a new member is down.
