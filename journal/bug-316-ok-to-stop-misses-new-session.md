# Bug 316: `ok-to-stop` misses the failed paths of a server that has just started (open)

- **Found by:** an independent tester (a model), on real processes.
- **How it showed:** Two of five members' replies to a host were dropped before the command started. An agent started there 7 to 9 s into the command, which approved the stop of a third member. 50 of 50 leases expired, in 3 of 3 runs.
- **Cause:** The census counts the opening of a session as evidence of replies (bug 303), and the server sets `LacksRenewalReply` only after a renewal interval plus 1 s.
- **Fix:** None has been tried. Requiring evidence from every new session could block stops while short-lived processes keep starting. Requests could state that a reply has arrived.
- **Test:** `internal/reconfig`: `TestCensusDoesNotVerifyFailedPathOfNewSession`, marked as expected to fail.
- **Cost:** None.
