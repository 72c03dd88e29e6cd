# Terms that move during a lapse

## Problem

A term that moves to another group is attached nowhere until the members answer. F7 counted an answer that arrived in a suspension only if the member's clock proved that it had accepted before.
So a stall of the acceptors ended every term whose move had just begun ([bug 592](../bugs/fixed/bug-592-merge-during-stall.md)), although the requests were in the members' sockets and nobody had been reported.

## Options

| Option | Result |
| --- | --- |
| Merge only just after the members have answered | It shrinks the exposure to one round trip, and is kept because a large merge needs several windows. It does not cover the moves that R7 forces. |
| The member states that the record was live when the request arrived | Unsafe. After another owner's term, a delayed request makes a new record, and its duplicate finds that live. |
| The member states only that it has expired nothing of this owner early | Unsafe. A member that never had the record expires nothing, and can have voted for another owner. `TestMoveToFurtherMembersResumesNoTerm` has the trace. |
| The same, only from the members that supported the deadline | Safe, but a move just after a majority's answers leaves only those three. One of them was the monitor, which had expired its record. |
| **The same, from each member until its own earlier support ends** | Chosen. It replaces the proof by the member's clock, and its two timeouts. |
| The monitor confirms that it has not reported the lapse, which then does not count | Not built. It would also cover lost requests ([bug 543](../bugs/fixed/bug-543-unreported-lapse-ends-new-terms.md)), but changes F2 and F6, and needs a live monitor. |

## Why it is safe

A member that has acknowledged support until `u` keeps the record until then, unless a report expires it. That expiry would have followed the acknowledgement, so it lies within `max_lease_duration`
before any answer that arrives before `u`, and that answer would lack `FlagUninterrupted`. A member that has restarted does not vote before `u` (R3). So the record has been live since the term was last valid.

The model of the rules got moves and this rule. It had no violation in 60,000 schedules. Without the flag's condition it had 100 in 40,000, and 2 if a new session forgot the expiry.
It did not detect the removal of the condition on earlier support, so a trace and a mutant cover that.

## Two defects beside it

- A request that covers nothing (F11) could leave at the instant at which a round for coverage began, and count as its answer. A term at a bare majority then stayed suspended until its next renewal.
- A collector that had not been renewed yet sent no renewal after a change of its cell, so its terms stayed unattached until the next tick, and a fallback did not cover them.
  Seed 9100048 of `random --failover` found it.
