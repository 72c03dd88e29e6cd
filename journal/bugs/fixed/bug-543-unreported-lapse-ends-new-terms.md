# Bug 543: a lapse that nobody has reported ends new and moving terms

- **Found by:** [one pod on 13 machines](../../decisions/failover-starved-racks.md), of which some got less than half of their CPU time.
- **How it showed:** With all false reports suppressed, three runs still had 0, 199 and 284 expired terms. Most were in the first seconds of the warm-up, and their servers acquired them again within 0.2 to 4 s.
- **Cause:** F7 forbids a suspended term any request of its own. If the requests of its move to another group are lost, or a new term is attached at a bare majority of which one member is slow, the term ends.
  The owner must assume that every lapse was reported, although the monitor's reply names its latest report. [Requests that only wait](../../decisions/failover-moving-terms.md) no longer end a term.
- **Tests:** `TestMovingTermSurvivesUnreportedLapse`, `TestSuspendedMoveCreatesNoRecord` and `TestTermAtBareMajoritySurvivesUnreportedLapse`. Mutants
  remove each condition of both fixes.
- **Cost:** A beacon's reply has a stamp, which adds about 15 bytes.

## Moving terms

A suspended term repeats the requests of its move to the members whose earlier support still lasts. A reviewer (a model) saw that the argument for
`Ballot.mayAttach` never uses a request's send time, so such a request is no different from a delayed one. The ban protected only two things:

- **G2.** The request states no generation.
- **The next term.** With `FlagIfLive`, a member creates no record. A member of `d0ca6e42` ignores the flag, and may create one as for a delayed
  request. Its answer then lacks `FlagUninterrupted` and does not count, and the term's release removes the record.

`volease-bench random --failover --generations` failed the same one of 1,500 schedules before and after.

## Terms at a bare majority

A member that never had the record can have voted for another owner, so it cannot count (`TestMoveToFurtherMembersResumesNoTerm`). Instead the monitor
now confirms that it has not reported the lapse, which then needs no member's answer. [The decision](../../decisions/failover-adaptive-timeout.md#unreported-lapses)
has the argument.

A term for which fewer than a majority have a record still ends as soon as it is suspended, before the monitor can answer. That takes a
restart of members or a change of its cell just before the lapse, and so belongs to [bug 518](../open/bug-518-failover-coincidences.md).
