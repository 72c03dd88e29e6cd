# Bug 411: `map apply` treats an unanswered status request as a finished copy

- **Found by:** an independent tester (a model), on real processes.
- **How it showed:** At 2 Mbit/s, `map apply` replaced five acceptors, and could not reach any for 5 s while they copied 600 vacancies. It called the old members safe to stop.
  After that stop, `status` reported `ok` and 0 volumes without a primary, in 3 of 3 runs. No lease ended.
- **Cause:** `WaitForVacancyCopies` ignored the error of a status request, and read the zero value as a finished copy.
- **Fix:** An acceptor that does not answer keeps the state of its last answer in that wait. One that has never answered does not block it.
- **Tests:** `internal/node/acceptornode`: `TestVacancyWaitRetainsUnreachableBlocker`.
  On real processes, the count stayed at 600 in 2 of 2 runs, and in one without the partition. A change with two members down throughout still succeeded (one run).
- **Cost,** by reasoning: if a member fails permanently during its copy, the command fails at its timeout, and must be repeated.
- **Still open:** The wait cannot distinguish a member that is down from one that has been unreachable since its first survey. `TestVacancyWaitDetectsCopyAfterUnansweredFirstSurvey` is marked as expected to fail.
  Requiring answers from a majority of each cell was not tried: a cell that is down would fail unrelated changes.
  By reasoning, the wait also ends early if all census requests of a survey fail before any member has downloaded a vacancy.

**Fix:** The expiry log is deleted. Acceptors keep no history of leases, so there is none to copy, compare or lose. The [inventory](../../decisions/inventory.md) replaces it, and `TestVolumesWithoutPrimaryAreReportedAfterReplacement` covers this fault.
