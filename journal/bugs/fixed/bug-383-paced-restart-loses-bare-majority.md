# Bug 383: a paced restart loses the vacancies of a bare majority

- **Found by:** an independent tester (a model), on real processes.
- **How it showed:** A server that reached only a1 to a3 of five held 20 volumes and crashed. A rollout with `ok-to-stop` began 0 or 5 s later, and `status` reported `ok` after it, in 3 of 3 runs.
  A rollout that began after 45 s kept the count.
  A minority suffices: a1 and a2 were killed 18 s after the crash, when `status` counted 20, and started 5 s later. It then reported `ok` with 0, in 3 of 3 runs.
  A restart of only a1, or after 55 s, kept the count.
- **Cause:** `ok-to-stop a2` relies on a3 to a5, and approves before a1 has copied. a1's copy then finds one reporter among four sources, and omits the volumes. The repair at a4 and a5 takes 20 to 40 s.
- **Tried:** A member in its restart wait refused to be a source. The count was still lost (one run), because one reporter of three is also too few.
- **Considered, but not run:**
  - Counting a restarted source as a reporter would import the false vacancies of one member that has missed releases.
  - Refusing a stop while any member of a cell with vacancies is not ready would block maintenance for up to an hour while one member is down.
- **Test:** `internal/node/acceptornode`: `TestOverlappingRestartsKeepVacanciesOfBareMajority`, marked as expected to fail. It covers the copy, and not the approval.

**Fix:** The expiry log is deleted. Acceptors keep no history of leases, so there is none to copy, compare or lose. The [inventory](../../decisions/inventory.md) replaces it, and `TestTermsOfBareMajorityAreListedAfterItsRestart` covers this fault.
