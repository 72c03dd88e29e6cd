# Bug 416: a forced replacement that adds a pod waits for an unrelated cell

- **Found by:** an independent tester (a model), who tested the fix of bug 368.
- **How it showed:** One `map apply --off --force` replaced a lost pod's acceptors and added another pod, while a cell that did not move had no majority.
  It stayed at `announce`, and 0 of 30 volumes of the lost pod were held.
- **Cause:** A regression of that fix. The announcement, which needs every cell, preceded the end of the joint version, in which the lost cells grant nothing.
- **Fix:** A forced change that adds homes first commits and publishes the new member sets, as `--resume` does. Only the new homes still wait for the unrelated cell, and so does the command.
- **Cost (reasoned):** One more version and push in such a change.
- **Test:** `internal/membership/reconfig`: `TestForcedReplacementEndsBeforeAnnouncement`.
