# Bug 202: `status` missed volumes whose holder and standby fail together

- **Found by:** an independent tester (a model).
- **How it showed:** The clients of the holder's and the standby's agents were killed together, and none of 500 volumes had a holder. With an ordinary standby, `status` said "ok" and counted 0. With two sole writers killed 0 to 10 ms apart, it counted 408 to 467.
- **Cause:** An acceptor stops counting a volume when it accepts a ballot. The standby's agent won for its dead client and released as if deliberately, or cancelled an attempt that acceptors had accepted.
- **Fix:** The agent marks every lease that it releases for an exited or absent client as failed, also one that is granted after the cancellation. With an ordinary standby, all 500 are counted.
- **Second fix:** An acceptance only suspends a vacancy. The release of an attempt resumes it, and only the deliberate release of a later term ends it.
  A forwarded release does not tell how the term ended, so it is logged as a hidden entry, which the owner's own release or [the cell](bug-207-status-counts-minority-expirations.md) decides.
  With two sole writers killed 0 to 10 ms apart, the count was wrong in 7 of 12 runs before, down to 412. Afterwards it was 500 in all 48 runs with 4 to 15 ms.
  A first version matched a withdrawal by its counter alone, and lost up to 51: a waiter's counter can equal another owner's token.
- **Tests:** `internal/frontend/agent`: `TestUnusedGrantOfFailedClientIsMarkedAsFailed`. `test/protocol`: `TestWithdrawnAttemptKeepsVacancy`, which replaces a test of the log alone, the other tests named `TestWithdrawn...`, and `TestForwardedReleaseOfFailedHolderIsCounted`.
- **Cost:** A deliberately released volume counts as without a primary if the standby of an absent client wins it.
