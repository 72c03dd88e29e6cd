# Bug 725: the crash of a large client paused the agent's other sessions

- **Found by:** an independent tester (a model).
- **How it showed:** After a client with 199,000 leases was killed, eight healthy sessions had no valid deadline for 178 to 587 ms.
- **Cause:** The session sweep released all claims under the mutex that `Heartbeat` needs. Exits, keep-alive timeouts, drains, statistics, listings, the loops of a request and the scans of a large session's own `Heartbeat` held it likewise.
- **Fix:** These loops unlock after every 256 elements (`iterateInBatches`). The same run then had no pause. Three rules keep that safe:
  - A timeout or an exit first sets a flag, and `buildResponse` ends a claim with that flag instead of giving it a deadline.
  - A session's scan also visits each claim that gets a promise meanwhile.
  - A drain is not complete if a claim has finished during its scan.
- **Test:** `TestLoopsOverClaimsUnlockBetweenBatches`, `TestFailedClientGetsNoDeadlineBetweenBatches`, `TestSessionScanSeesPromiseBetweenBatches` and `TestDrainSeesClaimThatFinishesBetweenBatches`.
- **Cost:** With a client that polled `ListLeases`, the 100,000 leases of an exited process were gone after 0.5 to 0.7 s instead of 0.15 to 0.2 s. Acquiring them took 2.0 to 4.4 s instead of 1.7 to 4.0 s (six times each, on 3 cores).
- **Limit:** These stay in one critical section: the loops of `Transfer`, `UpdateReplica`, `PublishGeneration` and `AnswerPeerQuestion`, which have at most 20,000 elements and release nothing. [Bug 536](../open/bug-536-saturated-agent-lapses.md) has another cause.
