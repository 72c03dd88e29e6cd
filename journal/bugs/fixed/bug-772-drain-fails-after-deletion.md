# Bug 772: after a deletion during a drain, every later drain failed

- **Found by:** an independent tester (a model).
- **How it showed:** The server held nothing and every volume had a primary, but each drain waited 35 s for the deleted volumes and exited with 1.
- **Cause:** Only a lookup that showed a holder ended a handover.
- **Fix:** So does [a lookup that shows the deletion](../../decisions/lookups-report-deletions.md). A volume that was only stopped still fails the drain.
- **Test:** `testDeletionEndsDrain`, on real processes, and `TestOnlyMajorityAfterLatestTermProvesDeletion`.
- **Cost:** See the decision. If the acceptors have forgotten a deletion, `volease volume delete ID` must be repeated, as the drain's error says.
