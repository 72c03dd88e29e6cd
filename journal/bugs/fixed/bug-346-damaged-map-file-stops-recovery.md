# Bug 346: a damaged `map_file` stopped `map push --follow`

- **Found by:** an independent tester (a model), as a regression of the fix of [bug 326](bug-326-map-file-of-next-signer.md).
- **How it showed:** With one inverted bit in the admin host's `map_file`, three wiped acceptors of five got no map, and 0 of 50 volumes were held after 30 s.
- **Cause:** The comparison no longer verified the signature, which is also the file's only integrity check.
- **Fix:** A map does not name its signer, so a damaged file cannot be told from one of an unknown next key. The service need not tell them apart: it pushes only
  configurations that no barrier can have retired (C4), which is safe in both cases. A file that no trusted key verifies is ignored for such a push.
  It still stops every other push and every commit, as bug 326 requires. A verified file stops all of them.
- **Test:** `internal/node/acceptornode`: `TestDamagedMapFileDoesNotStopContinuousPush`.
- **Cost:** By reasoning: up to two signature checks per comparison. An operator still has to replace a damaged file before a commit.
