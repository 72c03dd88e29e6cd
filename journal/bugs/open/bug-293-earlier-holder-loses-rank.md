# Bug 293: an earlier holder lost its rank after a majority had restarted (partly open)

- **Found by:** an independent tester (a model), as a regression of the second fix of [bug 246](bug-246-abandoned-lease-returns.md).
- **How it showed:** A server with rank 0 released 40 volumes and competed again. 4 s later its successor crashed and a majority restarted.
  A server with rank 1 won all 40.
- **Cause:** The releaser's prepares carried its token for 10.1 s. Nobody reported the later term, so it counted as the last holder.
- **Fix:** That part is undone: a healthy releaser forgets its token once all members have the release and a majority votes.
  Rank 0 wins all 40 in the tester's four cases.
- **Tests:** `TestReleaserKeepsItsRankIfMajorityRestartsAfterHandover`, `TestFailedReleaserYieldsIfCellRestartsDuringHandover`.
- **Cost:** One case of bug 246 is open again: a restart that interrupts the handover of a healthy releaser.

## What remains

The rank is still lost for one takeover while the release is repeated because a member is down, and for 10.1 s after an expiry or a
release by a failed application. The first two are older than the regression. `TestReleaserKeepsItsRankIfMemberMissedRelease` marks this.
Forgetting these terms earlier would return volumes to a hung holder, which is worse. A fix needs the members to tell a waiter
that a later term was granted; that has not been tried.
