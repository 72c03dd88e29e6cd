# Bug 228: `status` says `ok` while a standby cannot be granted (open)

- **Found by:** an independent tester (a model).
- **How it showed:** The primary of 100 volumes with generations was killed, two of three acceptors restarted in turn, and then a standby started that could not ask its peer (G4).
  In 80 of 80 samples, `status` reported `ok`, no volume without a primary, and 100 leases of the standby, which held none. Without the standby, it reported `degraded` and 100.
- **Cause:** An acceptor cannot tell an accepted attempt from a grant. It counts the record as a lease and suspends the vacancy. A winner without proof repeats its attempt, so the vacancy stays suspended.
- **Fix:** None was attempted, for lack of time. The census could count a record, and suspend the vacancy, only once its holder has renewed it.
- **Test:** `test/protocol`: `TestAttemptsWithoutProofKeepVacancy`, marked as expected to fail.
- **Cost:** None.
