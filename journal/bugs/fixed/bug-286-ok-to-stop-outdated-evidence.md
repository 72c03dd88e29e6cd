# Bug 286: `ok-to-stop` approved although a holder's paths had failed before its start

- **Found by:** an independent tester (a model), as a lead, on real processes.
- **How it showed:** For 4 to 6 s after a holder's paths to two members failed, the command approved the stop of a third, and the holder lost its leases.
- **Cause:** A census counts a server as heard until it has missed a heartbeat, so its evidence could precede the command. It also counted a request on any port,
  although retransmissions alternate between two and renewals need the first.
- **Fix:** If the cluster has servers, only a survey that starts at least three renewal intervals and 1 s after the command can approve. That is the longest that a failed path stays out of the censuses.
  A server's requests also say whether the receiver's renewal port has stopped answering, which the acceptor cannot see if only the replies are dropped. Such a member does not count for that holder.
  A path that fails after the command's start can still be missed.
- **Test:** `test/operations`: `TestStopIsRefusedDirectlyAfterPathFailure`; `test/protocol`: `TestCensusShowsFailedPathWithinDetectionDelay`.
- **Cost:** An approval takes 10 s with the default timing. A refusal is as fast as before. The approvals for three successive restarts in a cell of five took 30 s instead of 14 s (one run each); the delay overlaps the restart wait.
