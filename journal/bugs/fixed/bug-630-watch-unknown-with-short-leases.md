# Bug 630: with short leases, all watches of a healthy holder could report "unknown"

- **Found by:** the check "unknown share" of `test/audit`. It allows about 390 answers in `one-pod`, and one burst has about 190 per client.
- **Causes:**
  1. With a renewal interval of 1.2 s, the query after a missing report began 250 ms after the watch was overdue, so its timeout was 300 ms instead of 550 ms. One loss timeout used that up.
  2. A query after a long pause of the client had the same 300 ms, although the pause had missed the interval anyway, and all watches queried at once.
  3. The pass after the first "unknown" asked a silent holder only if it had renewed its record. One that returns from a partition does so up to 400 ms later, and the relay's round counts it as absent meanwhile.
- **Fix:** The report timeout ends when the watch is overdue, which is now `WatchSlack` earlier. Only a lateness of up to 250 ms shortens the timeout. Passes ask a silent holder for `HolderProbeDuration`.
- **Tests:** `test/lookup/watch_timeout_test.go`.
- **Figures:** A simulation had the watches of `one-pod`. Under 8% loss, 2 of 60 seeds had about 240 such answers, and none has any now. In the round of short faults, 23 of 300 seeds had some after the first two fixes,
  5 of them more than 390, and none has any now.
- **Failed attempt:** A new query after an invalidation changed nothing. The returning holder has too many short terms for invalidations, and answers as absent.
- **Cost:** The round of short faults has about 30% more datagrams with direct confirmations. With the default timing, the second pass begins after 2.7 s, so a dead rack gets no further probes.
