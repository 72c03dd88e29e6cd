# Bug 234: agents that only try kept a change at `confirm`

- **Found by:** an independent tester (a model).
- **How it showed:** With four agents that tried a held volume every 8 s, `map apply` waited until its timeout, and the cells stayed joint.
- **Cause:** An idle agent's first request reports no majority, because its replies are old. The command needed one pass in which no server was unconfirmed.
- **Fix:** That of bug 233: such an agent does not count, and a process needs to be confirmed only once per check.
- **Test:** `internal/membership/reconfig`: `TestProcessesThatOnlyTryDoNotStopChange/old_replies`.
- **Cost:** See bug 233.
