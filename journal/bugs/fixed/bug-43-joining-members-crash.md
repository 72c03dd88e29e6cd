# Bug 43: a change was published onto crashed members

- **Found by:** a review of the release `27295ca` on real processes (a model).
- **How it showed:** Three joining members crashed after `prepare`. `map apply` succeeded, and the cells stayed frozen after those members had returned.
- **Cause:** Nothing checked the new members again, and they could not count their own stored maps in a cell that they had not yet joined.
- **Fix:** The `confirm` step waits for a voting majority of each new set. A directory that has had a push stores every newer map at once.
- **Test:** `internal/membership/reconfig`: `TestCrashOfJoiningMajorityDelaysPublication`, `TestCrashOfJoiningMajorityDuringWaitDelaysPublication`. `test/runbooks`:
  `TestJoiningMajorityCrashesBeforeJointVersion`.
- **Cost:** One more pass over the acceptors per change.
