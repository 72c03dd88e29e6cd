# Bug 202: `status` misses volumes whose holder and standby fail together (open in part)

- **Found by:** an independent tester (a model).
- **How it showed:** The clients of the holder's and the standby's agents were killed together, and none of 500 volumes had a holder. With an ordinary standby, `status` said "ok" and counted 0. With two sole writers killed 0 to 10 ms apart, it counted 408 to 467.
- **Cause:** An acceptor stops counting a volume when it accepts a ballot. The standby's agent won for its dead client and released as if deliberately, or cancelled an attempt that acceptors had accepted.
- **Fix:** The agent marks every lease that it releases for an exited or absent client as failed, also one that is granted after the cancellation. With an ordinary standby, all 500 are counted.
- **Still open:** The release of a cancelled attempt does not restore the count. With two sole writers killed 1, 3 and 6 ms apart, 450, 465 and 500 were counted. The acceptor would have to keep the vacancy until it knows that the attempt has won.
- **Tests:** `internal/agent`: `TestUnusedGrantOfFailedClientIsMarkedAsFailed`. `internal/acceptor`: `TestWithdrawnAttemptKeepsVacancy`, which is expected to fail.
- **Cost:** A deliberately released volume counts as without a primary if the standby of an absent client wins it.
