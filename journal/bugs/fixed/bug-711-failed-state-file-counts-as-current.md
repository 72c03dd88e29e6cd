# Bug 711: after a failed sync of the state file, idle copies counted as current

- **Found by:** an independent tester (a model).
- **How it showed:** After one failed sync, `wait` succeeded for an idle volume, and stopping its primary froze it.
- **Cause:** The failure was permanent for the host, but each copy learned of it only at its own next commit, which for an idle copy stores the token of its takeover.
- **Fix:** The failure fails the state of all copies of the host. That one error already decides a copy's role, its candidacy and its answers to the primary. The host opens no further copy.
- **Test:** `TestFailedStateFileLeavesNoIdleCopyCurrent` in `replica`.
- **Cost:** All volumes of the server are degraded until it restarts. The primary notices at its next call, within one lease duration.
