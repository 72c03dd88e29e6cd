# Bug 183: after `map apply` or a rolling restart, `status` omitted volumes without a primary

- **Found by:** an independent tester (a model).
- **How it showed:** The only server was killed, and 50 volumes counted as without a primary. After `map apply` had replaced the members, `status` said "ok" with 0, and the alert ended.
- **Cause:** New and restarted members began with an empty expiry log, and a count needs a majority.
- **Fix:** An acceptor copies the vacant keys from the other members in the background: after its restart wait, when it joins a cell, and again
  when that change ends. A former member keeps its log for that last copy, without counting it. A key needs at least half of the members that answer,
  and is omitted if the acceptor knows a holder or has seen a release during the copy. It keeps its time of expiry.
- **Tests:** On real processes, in `test/operations`: `TestVolumesWithoutPrimaryAreReportedAfterReplacement` and `TestVolumesWithoutPrimaryAreReportedAfterRollingRestart`.
  `TestNewMembersCountEarlierVacancy` and the tests named `TestExpiryCopy...` check the rules.
- **Cost:** A new control request, `POST /v1/vacancies`: at least one per peer and restart, and two per change. A copy of 2 million keys from each of four peers
  took 6 s, and its tally held 88 MiB, with all five nodes in one process on four cores (one run). A task then waited for an event loop for 10 us in the median,
  0.8 ms at the 99th percentile and 16 ms at most.
- **Limits,** by reasoning:
  - The log is in memory only. A volume is lost from the count if fewer than half of the answering members have it, as after a restart of a whole cell.
  - Readiness and `map apply` do not wait for the copy, so a count can be low until it ends. A lease that expires during a change is missed if the old members stop before the second copy.
  - A false entry of a minority could be copied; see [bug 207](bug-207-status-counts-minority-expirations.md).
