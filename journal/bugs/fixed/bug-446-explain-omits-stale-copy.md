# Bug 446: `explain` said that no server asks, when a stale copy did

- **Found by:** an independent tester (a model), on real processes.
- **Cause:** A refused prepare left no trace at the acceptor, and a record's description omitted the generation.
- **Fix:** An acceptor keeps the last three refused servers of at least 65,536 volumes, until each asks with a current generation. `explain` and the status page
  name them with their generation and the age of the refusal, under the diagnosis `stale_copy`.
- **Rejected:** Reporting only registered waiters. A claim ends at the refusal, so a stale copy is almost never waiting when the operator asks.
- **Tests:** `TestExplainNamesStaleCopy`, `TestFreeVolumeNamesLatestRefusalOfEachStaleCopy` and `TestStaleCandidateTableKeepsLatestWithinLimits`.
