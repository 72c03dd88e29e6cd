# Bug 316: `ok-to-stop` misses the failed paths of a server that has just started

- **Found by:** an independent tester (a model), on real processes.
- **How it showed:** Two of five members' replies to a host were dropped before the command started. An agent started there 7 to 9 s into the command, which approved the stop of a third member. 50 of 50 leases expired, in 3 of 3 runs.
- **Cause:** The census counts the opening of a session as evidence of replies (bug 303), and the server sets `LacksRenewalReply` only after a renewal interval plus 1 s.
- **Fix:** The opening is evidence only once a request has returned the session's ID without the new header flag `AwaitsFirstRenewalReply`. A server sets that while only another port has answered in the session.
  An attempt goes to every member, so a healthy process is verified by its first one. Only `ok-to-stop` reads the evidence.
- **Tests:** `internal/membership/reconfig`: `TestCensusDoesNotVerifyFailedPathOfNewSession`. `test/protocol`: `TestNewSessionIsNotVerifiedByOtherPort`, `TestNewSessionIsVerifiedBeforeFirstTick`.
  On real processes, an agent started 7, 9 or 9.8 s into the command, with all replies or only the renewal port's dropped. All 6 runs refused. Without the fix, all 6 approved, and the 3 without any replies lost every lease.
- **Cost:** No further datagram. If the first reply is lost, the evidence can take two renewal intervals (both reasoned). While a healthy `volease run` of 2 s started every 0.5 s, an approval took about 10 s, as without the fix (3 commands each).
- **Limits:** The command does not check a process that has no lease at its last survey. For a server of a build without the flag, a reply from any port is evidence.
