# Bug 162: `Transfer` succeeded for a standby whose members would not vote

- **Found by:** an independent tester (a model), at `eb34a8e`.
- **How it showed:** With a standby that had no TCP during a map change, 50 of 50 volumes had no holder for the 15 s until the run ended. With one that was cut off from two members while a third restarted, for up to 9.1 s. Each showed in 2 of 2 runs.
- **Cause:** The confirmation of bug 98 counted any reply, also from a member that refuses the standby's configuration, is in its restart wait or is catching up.
- **Fix:** A member counts only if it would vote. A reply shows that if it has the standby's map version and lacks the header flag `IsAbstaining`. Otherwise the
  standby sends `KindCheckVote`, which the member judges as it does a propose. An outdated map of an unchanged cell therefore still confirms.
- **Test:** `test/protocol/standby_vote_test.go`.
- **Cost** (by reasoning): No further datagram in a steady cluster. During a restart wait or a map change, a check can take one more round trip.
