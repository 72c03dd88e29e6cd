# Bug 911: rolled-back acceptors voted if their peers started 0.5 s later

- **Found by:** an independent tester (a model), as a variant of [bug 703](bug-703-rollback-before-key-rotation.md).
- **How it showed:** Five acceptors started from snapshots from before a move and a key rotation, and the others 0.5 s later. The volume had two primaries.
- **Cause:** A starting acceptor called each peer once. The periodic comparison asks one peer every 1 to 3 s, and the peers' own calls failed on the old key.
- **Fix:** It calls those that have not answered in ten rounds per restart wait. No round waits for the preceding one, so a lost SYN delays nothing.
- **Test:** `TestUnansweredComparisonsAreRepeatedDuringRestartWait`.
- **Cost:** Up to ten connection attempts for each peer that is down or slow, at each start.
- **Still open:** peers that first answer after the last round ([bug 821](../open/bug-821-isolated-rollback.md)).
