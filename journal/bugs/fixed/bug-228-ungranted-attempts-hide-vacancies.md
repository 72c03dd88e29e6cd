# Bug 228: `status` says `ok` while a standby cannot be granted

- **Found by:** an independent tester (a model).
- **How it showed:** The primary of 100 volumes with generations was killed, two of three acceptors restarted in turn, and then a standby started that could not ask its peer (G4).
  In 80 of 80 samples, `status` reported `ok`, no volume without a primary, and 100 leases of the standby, which held none. Without the standby, it reported `degraded` and 100.
- **Cause:** An acceptor cannot tell an accepted attempt from a grant. It counts the record as a lease and suspends the vacancy. A winner without proof repeats its attempt, so the vacancy stays suspended.
- **Fix:** A propose changes no vacancy and counts as no lease. The first renewal of the record or of its group does both, because only granted terms are renewed (R7).
  - An attempt no longer keeps a restarted member from copying the vacancy.
  - A record that expires before any renewal still counts as an expiration, and its entry replaces the earlier one: its holder may have crashed right after the grant.
  - `ok-to-stop` and `map apply` still treat an unrenewed record as a lease, so that they protect a new holder. The census reports such records as `proposed`, a part of `renewed`.
- **Real processes,** one run each, with 100 volumes and 3 s leases: 80 of 80 samples had `ok`, 100 leases and no vacancy before, and `degraded`, no lease and 100 vacancies after.
- **Tests:** `test/protocol`: `TestAttemptsWithoutProofKeepVacancy` and `census_attempts_test.go`.
- **Cost:** No lease datagram changes. The counts follow a grant by its first renewal: within 1 s for 500 volumes in `TestFirstRenewalEndsVacanciesAtMajority`.
  By reasoning, the first renewal of a group reads each of its records once. The flag takes one bit of a slot's index, which leaves 33 million sessions or groups per acceptor.
