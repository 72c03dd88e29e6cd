# Bug 207: `status` reports expirations that never happened (open)

- **Found by:** an independent tester (a model).
- **How it showed:** Three of five acceptors were cut off one at a time, while a healthy server released volumes. After partitions of 13 s, `status` showed 30 to 40 expired leases. After partitions of 41 s, it said "degraded", with 3 or 4 volumes without a primary.
- **Cause:** A member that is cut off logs all its records as expired, and keeps them for an hour. `status` and the alert rules compare the members' counts, not their keys or times.
  By reading, the copy of [bug 183](bug-183-new-members-omit-vacancies.md) can also spread such an entry to a majority.
- **Fix:** None, and none was built. A member would have to count an expiry only once a majority of its cell confirms it, and drop it otherwise.
  The exports do not suffice for the Expired count, because they omit the volumes that have a primary again.
- **Test:** `internal/acceptornode`: `TestSurveyOmitsExpirationsOfSingleMembers`, marked as expected to fail. It inserts the log entries instead of running the partitions; a fix must add its confirmation step.
- **Cost:** None.
