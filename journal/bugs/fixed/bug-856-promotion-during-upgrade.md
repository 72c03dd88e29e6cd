# Bug 856: during the upgrade from 4ef5e91, Promote accepted a partly rebuilt copy

- **Found by:** an independent tester (a model).
- **How it showed:** The old primary was lost while it resynchronized an upgraded, stale secondary. `Promote` accepted that copy.
- **Cause:** Such a primary announces no rebuild, and the copy assumed one only if it had no generation.
- **Fix:** At the first write of such a session, the copy asks the primary for its generation. A higher one marks a rebuild. Without an answer, so does any generation from before the session's term.
- **Test:** `TestPrimaryWithoutReplicaSetsMarksOnlyStaleCopyAsRebuilding` in `replica`.
- **Cost:** The first write of each session with such a primary waits for two more calls, at most a quarter of the peer timeout.
