# Bug 543: a lapse that nobody has reported ends new and moving terms

- **Found by:** [one pod on 13 machines](../../decisions/failover-starved-racks.md), of which some got less than half of their CPU time.
- **How it showed:** With all false reports suppressed, three runs still had 0, 199 and 284 expired terms. Most were in the first seconds of the warm-up, and their servers acquired them again within 0.2 to 4 s.
- **Cause:** F7 forbids a suspended term any request of its own. If the requests of its move to another group are lost, or a new term is attached at a bare majority of which one member is slow, the term ends.
  The owner must assume that every lapse was reported, although the monitor's reply names its latest report. [Requests that only wait](../../decisions/failover-moving-terms.md) no longer end a term.
- **Tests:** `TestMovingTermSurvivesUnreportedLapse` and `TestSuspendedMoveCreatesNoRecord` show the fix for moving terms.
  `TestTermAtBareMajoritySurvivesUnreportedLapse` marks the other case.

## Moving terms are fixed

A suspended term repeats the requests of its move to the members whose earlier support still lasts. A reviewer (a model) saw that the argument for
`Ballot.mayAttach` never uses a request's send time, so such a request is no different from a delayed one. The ban protected only two things:

- **G2.** The request states no generation.
- **The next term.** With `FlagIfLive`, a member creates no record. A member of `d0ca6e42` ignores the flag, and may create one as for a delayed
  request. Its answer then lacks `FlagUninterrupted` and does not count, and the term's release removes the record.

`volease-bench random --failover --generations` failed the same one of 1,500 schedules before and after.

## Why the bare majority stays

A member that never had the record can have voted for another owner, so it cannot count (`TestMoveToFurtherMembersResumesNoTerm`). Only the monitor
could confirm that it has not reported the lapse. That needs an identifier of its record in the reply, a second round trip because the first beacon
after a lapse is flagged (F11), and a validity that can outlast its `liveness.Lease`. It changes F2 and F6, and was not built.
