// Package checker judges a recorded history against the promises P1 to P7 and P9, and measures
// takeover lag, freeze, handover and lookup latency. It imports none of the protocol code:
// its only input is a history.History. docs/design/verification.md lists the checks.
//
// Safety checks cover everything recorded, the warm-up included. Checks of progress and
// all measurements cover time 0 to the end of the run. Time and memory are linear in the
// size of the history, and the result does not depend on the number of cores.
//
// # Can talk
//
// Two hosts can talk while both processes run, neither is paused or under a CPU limit, no partition or hold separates them, and
// each direction has at most 10% loss, at least 1 Mbit/s, and packets of at least 1,280 bytes. The path is prompt with a delay
// of at most 50 ms, and tolerated with at most 250 ms. Overlapping losses combine as independent events, delays add up, and a
// fault with flow_share counts as if it hit every flow.
//
// An acceptor is voting from its first vote, or from the latest end of its restart wait. A server has a quorum while it can
// talk to a voting majority of the cell, and of both member sets from the commit of a joint map until a majority of the new
// members has stored its successor. It is a candidate from its request until it withdraws or stops.
//
// # Checks
//
//   - no_overlap: A term ends at its release, at the restart after a kill with release_on_restart, or else at its last valid
//     instant. It includes the suspensions after which it resumed. The next may start exactly at its end.
//   - survives_minority: A suspended term may end before its deadline. No deadline may move backwards, including those of the
//     liveness lease, unless the holder's own clock has stopped.
//   - lookup_not_stale: An answer must name the server and token of a term that is valid between call and return. The call of a
//     watch observation is when its question was sent. Of equal observations, the first and the last are judged.
//   - token_order: A pair is out of the model if a member restarted or the cell changed between them, and some acceptor's wall
//     clock had led another's, or its own later one, by more than max_lease_duration.
//   - no_stale_grant: A resumption counts as a grant. With generations, the checks of progress count only the candidates that
//     P9 names.
//   - grant_in_5s: One candidate has a prompt quorum for 5 s of a gap without a break, or a tolerated one for 15 s. After a
//     suspension, the gap starts at the deadline of a plain lease, because a monitor may fail with its server. It starts at
//     the suspension if the holder itself has that quorum.
//   - release_at_once: The releaser and another candidate both have a prompt quorum for 1 s, without a grant.
//   - healthy_leases_lost: The holder had not withdrawn, and had a tolerated quorum for the preceding 1 s. checkSuspendedEnd
//     has the rule for a suspended term, which must also resume or end within 1 s after its holder has regained a prompt quorum.
//
// # Later limits
//
//   - A third candidate that crashes or is cut off may have been accepted. Another server must then hold within 1 s after that
//     first grant: 2.3 s after the fault, or 3.8 s if a fault in the last lease duration may have lengthened its round trips. The checker sees no
//     messages, so this applies whether or not the candidate proposed. If that candidate runs without a prompt quorum and may
//     propose repeatedly, the limit is 5 s from the release.
//   - After an undelivered release, the 5 s start at the term's last deadline, or when the releaser begins 2 s with a prompt
//     quorum.
//   - If faults keep a needed acceptor from its enrolment or the map (M2), the 5 s start when it votes, and at most 3.5 s after
//     those faults. Only the simulator records this.
//
// A finding is only reported if it ends during a fault with in_model: false that involves the volume, or up to one maximum
// lease duration plus 5 s later. The same holds for a check that the scenario has deselected, outside its checkpoints.
package checker
