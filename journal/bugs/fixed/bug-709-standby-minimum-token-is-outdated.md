# Bug 709: tokens fell although every server followed the recipe for minimum tokens

- **Found by:** an independent tester (a model).
- **How it showed:** A standby waited through four terms. The other servers and all acceptors were killed, and it then served with a token that an earlier term had.
- **Cause:** The recipe read the stored token before the wait. Later terms raised it, and the cell forgot them.
- **Fix:** The recipes for Go, the agent and `volease run` read the stored token again after the grant, and acquire again unless the grant's is higher. Package `replica` already did that through its fence.
- **Why the library cannot do it:** Take a standby that is cut off while other terms store higher tokens, and acceptors that then restart with their wall clocks set back. Only the storage has a trace of those tokens,
  and only the caller can read it.
- **Rejected by reasoning:** Raising a waiting minimum with the standby's clock. Two standbys that have waited for a day differ by up to 29 minutes through drift, so the token still falls. Ending every waiting claim when a
  member restarts would delay the next failover after each rolling restart.
- **Tests:** `TestHoldingSnippetSkipsTokenThatWasStoredDuringWait` and `TestRunRecipeSkipsTokenThatWasStoredDuringWait`. The agent's recipe is prose, and was run only in the tester's reproduction.
- **Cost:** One more read of the stored token per grant. Programs must adopt the comparison.
