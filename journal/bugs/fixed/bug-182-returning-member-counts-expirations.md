# Bug 182: after an undone `map apply`, `status` counted healthy and released volumes as expired

- **Found by:** an independent tester (a model).
- **How it showed:** Cells moved to other acceptors, 25 of 50 volumes were released, and the cells moved back. `status` said "degraded", 50 expired and 25 without a primary, although no lease had expired.
- **Cause:** A member that left a cell logged its remaining records as expired, and kept its log, although it saw no further release or acceptance.
- **Fix:** On leaving a cell it drops that cell's log, and logs none of its groups that get no later renewal.
- **Test:** `test/protocol`: `TestReturningMemberCountsOnlyLaterExpirations` and `TestReturningMemberOmitsVolumeThatWasAcquiredAndReleased`.
- **Cost:** By reasoning: 8 bytes per group, and one pass over the groups and batches when the membership changes. A returning member copies the log like a new one ([bug 183](bug-183-new-members-omit-vacancies.md)).
