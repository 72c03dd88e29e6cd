# Bug 303: `ok-to-stop` approved after a paused holder with failed paths had resumed

- **Found by:** an independent tester (a model), on real processes.
- **How it showed:** Two members' replies to a holder were dropped, and it paused for the command's first 6.3 s. The command approved the stop of a third member, and 50 of 50 leases expired.
- **Cause:** The delay of bug 286 assumes a request in each renewal interval. After the pause, the holder had not yet set `LacksRenewalReply` at the last survey.
- **Fix:** A request without that flag proves a reply after each request to the renewal port that is older by a renewal interval plus 1 s. The census reports the age of that evidence.
  A member counts only if its evidence for each of the cell's holders is from after the command's start. Bug 316 covers a session that opens after that start.
  The command can miss a failure that precedes its start by less than a round trip plus the clock drift during the command.
- **Test:** `internal/node/control`: `TestStopNeedsPathEvidenceFromAfterItsStart`; `internal/engine/acceptor`: `TestRequestsAfterPauseVerifyOnlyEarlierRequests`; `internal/membership/reconfig`: `TestCensusVerifiesOnlyWorkingPaths`.
- **Cost:** After a holder's pause, the command waits up to 10 s more for the evidence with the default timing, and then refuses. An acceptor needs 144 bytes more per session (both reasoned).
