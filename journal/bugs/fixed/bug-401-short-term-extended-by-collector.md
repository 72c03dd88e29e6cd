# Bug 401: a collector still extended the records of a short term

- **Found by:** an independent tester (a model).
- **How it showed:** Two terms resumed together at a server that received nothing for 1 s, and the shorter was abandoned. Its takeover came 9 s after its deadline. That breaks P4 and R7.
  In the simulator, a term that merged after a late reply was taken over after 4.7 s, where R7 allows 3.7 s.
- **Cause:** The fix of [bug 361](bug-361-resumed-term-inherits-expiry.md) was incomplete. `round.startDeadline`, which limits the renewals of a group with an orphan, came only from a collector's first term.
  `Renewer.collect` also exempted the terms of a settled group, although a late reply to an earlier round can settle one with little time left.
- **Fix:** Before a collector's first round, `startDeadline` is the earliest deadline of all terms that have joined. A term counts as settled only if R7 allows it a full lease when it joins.
- **Test:** `test/protocol`: `TestAbandonedTermDoesNotInheritLaterExpiry` and `TestTermSettledByLateReplyDoesNotInheritLaterExpiry`.
  On real processes the takeover comes 3.45 s after the deadline in three runs. The late reply was tested only in the simulator.
- **Cost:** By reasoning: the longer term can need a further step, as it did if it joined second. A term settled by a late reply merges later.
- **Since fixed:** The takeover of a resumed term was still late in bugs [427](../fixed/bug-427-retransmissions-extend-abandoned-term.md) and [434](../fixed/bug-434-expired-term-inherits-long-expiry.md).
