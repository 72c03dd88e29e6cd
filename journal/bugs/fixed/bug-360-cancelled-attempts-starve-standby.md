# Bug 360: a candidate whose `Acquire` timed out while it proposed starved a standby

- **Found by:** an independent tester (a model).
- **How it showed:** With 50 ms each way, rank 0 repeated `Acquire` with a timeout of 150 ms, and rank 1 waited. 26 of 50 volumes had no primary 30 s after a release. That breaks P4 and P5.
- **Cause:** Each attempt occupied the record, which resets the second waiter's delay, and was cancelled. The next claim was undemoted and went first.
- **Fix:** `Proposer.withdraw` records every attempt that ends without a grant, and the client's claims of the next 3 s start demoted (S3).
  A single cancellation of an attempt that was not failing is exempt. Without that exemption, retrying candidates lost their rank in 177 of 3,711 simulated handovers.
  The rule replaces that of bug 313. Those of bugs 294 and 300 stay: they cover waiters that never propose, and a stale copy whose process restarts.
  A candidate that polls `TryAcquire` still starved ([bug 294](../open/bug-294-stale-copy-starves-sole-copy.md)).
- **Test:** `test/protocol`: `TestCancelledAttemptsDoNotStarveWorseRank`. `TestRankSurvivesOneCancelledAttempt` guards the exemption.
  On real processes all 50 volumes have a primary within 1 s at 30 and 50 ms each way, and within 2 s at 100 ms.
- **Cost:** With `Acquire` timeouts of 0.3 to 1 s, 1% loss and 5 to 30 ms of delay, a worse rank wins 3 of 3,692 handovers over 100 seeds, instead of 0 of 3,705.
  Without timeouts, 240 simulated runs of 100 contests lose the same number of ranks as before. A client keeps a volume's state and its heartbeats for 3 s after an attempt without a grant.
