# Bug 911: rolled-back acceptors voted if their peers started 0.5 s later

- **Found by:** an independent tester (a model), as a variant of [bug 703](bug-703-rollback-before-key-rotation.md).
- **How it showed:** Five acceptors started from snapshots from before a move and a key rotation, and the others 0.5 s later. The volume had two primaries.
- **Cause:** A starting acceptor called each peer once. The periodic comparison asks one peer every 1 to 3 s, and the peers' own calls failed on the old key.
- **Fix:** It calls those that have not answered in ten rounds per restart wait. No round waits for the preceding one, so a lost SYN delays nothing.
- **A second case:** A peer that rejected the key counted as answered, so a failed download of its map was not repeated. With 2 s leases and
  connections reset for 0.3 s, another tester saw two primaries in 14 of 20 trials. A rejection is now no answer.
- **Test:** `TestUnansweredComparisonsAreRepeatedDuringRestartWait` and `TestFailedKeylessDownloadsAreRepeatedDuringRestartWait`.
- **Cost:** Up to ten rounds of calls for each peer that is down, slow or has other keys, at each start.
- **Still open:** peers that first answer after the last round ([bug 821](../open/bug-821-isolated-rollback.md)).
