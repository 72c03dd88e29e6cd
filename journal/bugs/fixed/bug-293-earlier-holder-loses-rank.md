# Bug 293: an earlier holder lost its rank after a majority had restarted

- **Found by:** an independent tester (a model), as a regression of the second fix of [bug 246](../open/bug-246-abandoned-lease-returns.md).
- **How it showed:** A server with rank 0 released 40 volumes and competed again. 4 s later its successor crashed and a majority restarted.
  A server with rank 1 won all 40.
- **Cause:** The releaser's prepares carried its token for 10.1 s. Nobody reported the later term, so it counted as the last holder.
- **First fix:** A healthy releaser forgot its token once all members had the release. That reopened a case of bug 246, and still lost the rank
  while a member was down, or for 10.1 s after an expiry or a release by a failed application.
- **Fix:** A member that accepts another owner's ballot tells each waiter that has named a last term (`FlagSucceeded`). After a majority of such reports,
  that server no longer names its term, in prepares or in repeated releases.
- **Tests:** `TestReleaserKeepsItsRankIfMajorityRestartsAfterHandover`, `TestReleaserKeepsItsRankIfMemberMissedRelease`, `TestReleaserKeepsItsRankIfItsPrepareFollowsHandover`.
- **Cost:** One push per member and handover, if the last holder competes again. It has a low priority: with that of promises,
  `TestLookupsLeaveRoomForLeasesOfMajorityOnNarrowLinks` had a handover of 1.08 s with seed 5, which takes 0.79 s otherwise. The other 19 seeds hardly changed.
  Acceptors of `d0ca6e42` send no report, so with those a releaser loses its rank if a majority restarts within 10.1 s
  (40 of 40 volumes on real processes). The upgrade notes say so.
