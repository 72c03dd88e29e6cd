# Bug 1061: new terms moved to another group while their renewal was in a queue

- **Found by:** `scenarios/narrow-takeover.yaml`, once the fix of [bug 746](bug-746-watch-is-late-with-two-members-down.md) had changed its datagrams.
- **How it showed:** A server behind a queue of 0.5 s lost 10 leases 1.3 s after their grant, although a majority had accepted their renewal.
- **Cause:** Their group had an undecided attempt, and was renewed in place while the channel was congested. Timely answers from an acceptor in the server's own rack ended that state for a moment.
  The terms then moved with 0.66 s left, which discarded the answers in the queue. The new group's last answer was 14 ms late.
- **Fix:** Terms do not leave attempts behind while their last round is unanswered and fewer than three round trips are left (`Group.dependsOnPendingRound`).
- **Test:** `TestGroupDoesNotMoveWhileDeadlineDependsOnPendingRound`. `TestScenarioFiles/narrow-takeover` failed without the fix on one seed of ten, and no longer does since later changes of its datagrams.
- **Cost:** The attempt's record can gain one more first grant.
