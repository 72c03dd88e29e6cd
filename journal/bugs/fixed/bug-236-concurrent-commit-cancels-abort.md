# Bug 236: `key deny` cancelled the abort of a stranded joint version

- **Found by:** an independent tester (a model).
- **How it showed:** `map apply` exited with "another operator changed the map". The cells stayed joint, and 50 of 50 volumes had no primary.
- **Cause:** Any commit during the restart wait or the check at `confirm` ended the only command that would abort the change.
- **Fix:** Until that check has ended, and for the commit of an abort, the command continues from a newer version that has the same cells. The barrier stays valid, because their epochs and members are unchanged.
- **Test:** `internal/membership/reconfig`: `TestConcurrentCommitDoesNotCancelAbortOfJointVersion`, `TestChangeKeepsConcurrentCommitOfJointVersion`.
- **Cost:** None.

`map apply --resume --off` also ignored a joining acceptor. A selector now applies to one if it matches no old member (`internal/frontend/cli`: `TestResumeSelectsJoiningAcceptorOnlyWithoutOldMember`).
