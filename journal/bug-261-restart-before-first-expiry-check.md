# Bug 261: a restart before the first check loses the vacancies of a bare majority (open)

- **Found by:** a developer (a model). [Bug 207](bug-207-status-counts-minority-expirations.md) had predicted it.
- **How it showed:** Ten agents were each killed right after 1,000 grants of 3 s leases, and a rolling restart followed. `status` said `degraded`, but ended with 9,900 to 9,992 of 10,000.
  That happened in 3 of 4 runs with the restart 3.2 s after the last kill, 1 of 6 with 6 s, and 0 of 3 with 30 s. It occurs with and without the repair of [bug 225](bug-225-missed-terms-lower-counts.md).
- **Cause:** Only three of five members had such a term, and one restarted before a check had confirmed the entry. The other two see a tie, hide the entry, and drop it once the restarted member lacks it too.
- **Fix:** None. The logs are the same as after two members have missed a deliberate release and a third has restarted (`TestRestartedMemberDoesNotCopyMissedRelease`), so any rule on the logs that counts one case gives a false alarm in the other.
  Members would have to remember deliberate releases. Tombstones do so only for `max_lease_duration`, which can end before the first check. That was not built.
- **Test:** `test/protocol`: `TestVacancyOfBareMajoritySurvivesRestartBeforeFirstCheck`, marked as expected to fail.
- **Cost:** None.
