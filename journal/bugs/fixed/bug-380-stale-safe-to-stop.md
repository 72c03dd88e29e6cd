# Bug 380: `map apply` calls current members safe to stop

- **Found by:** an independent tester (a model), on real processes. It is a regression from the second fix of [bug 227](../fixed/bug-227-restarts-outrun-paced-copy.md).
- **How it showed:** At 2 Mbit/s, `map apply` waited without output for copies of 500 or 1,000 vacancies. A second command applied the previous topology meanwhile.
  The first then listed the five returning members as safe to stop. Stopping them ended 50 of 50 leases, in 3 of 3 runs.
- **Cause:** The command printed a result that it had computed before that wait, and the wait never read the map store.
- **Fix:** The wait reads the store after each survey, including the last. Any other version fails the command, as in its other waits. It prints the acceptors that it awaits.
  By reading, no other new wait has this mistake: the retry of the joint copy reads the store in each pass, and `confirm` and `publish` follow it.
- **Tests:** `internal/node/acceptornode`: `TestVacancyWaitDetectsCommitDuringLastSurvey`, `TestVacancyWaitReportsBlockerAndEndsAtConflict`.
  On real processes, the first command failed about 1 s after the second had started, and no lease ended. Without a second command it succeeded (one run each).
- **Cost,** by reasoning: one read of the store per second of the wait. An unrelated commit, as of `key deny`, also fails the command, which can be repeated.
