# Bug 543: a lapse that nobody has reported ends new and moving terms

- **Found by:** [one pod on 13 machines](../../decisions/failover-starved-racks.md), of which some got less than half of their CPU time.
- **How it showed:** With all false reports suppressed, three runs still had 0, 199 and 284 expired terms. Most were in the first seconds of the warm-up, and their servers acquired them again within 0.2 to 4 s.
- **Cause:** F7 forbids a suspended term any request of its own. If the requests of its move to another group are lost, or a new term is attached at a bare majority of which one member is slow, the term ends.
  The owner must assume that every lapse was reported, although the monitor's reply names its latest report. [Requests that only wait](../../decisions/failover-moving-terms.md) no longer end a term.
- **Test:** `TestMovingTermSurvivesUnreportedLapse` marks it.
- **Fix:** None. A lapse need not count if the same monitor, without a restart and without having forgotten the owner, confirms that it has not reported it and no longer will. That needs an identifier of the monitor's
  record in the reply, a second round trip because the first beacon after a lapse is flagged (F11), and a validity that can outlast its `liveness.Lease`. It changes F2 and F6, so it needs a proof and mutants.
