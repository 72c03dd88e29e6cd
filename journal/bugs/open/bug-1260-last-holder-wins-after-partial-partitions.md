# Bug 1260: the last holder precedes a standby after partial partitions (open)

- **Found by:** testers (models), on real processes: an abandoned lease returned to its holder in 1 of 59 cases (`5766f0a`) and 2 of 23 (`427732d`).
  A developer (a model) reproduced that symptom in the testbed. Those three cases cannot be traced any more, so their cause may differ.
- **How it shows:** The holder is cut off from one member, and the standby from another. The term expires, the holder's partition ends, and the holder acquires again.
  It wins, although `doc.go` says that a standby goes first after an expiry. No lease overlaps, and no grant is late.
  Of 388 combinations of partitions in cells of three and five, 15 showed it. In each of them the partitions had ended at the deadline.
- **Cause:** Each member orders only the waiters that it knows (S3). The member that the standby cannot reach promises the last holder as its only waiter.
  The member that missed the term has had a free record for long, so it promises every waiter at once (S4). Both candidates then have a majority of promises.
- **Fix:** None was tried. S4 would have to count from each waiter's arrival, or the last holder would have to wait if any member reports another waiter.
  By reasoning, either delays a takeover behind a dead standby.
- **Test:** `TestLastHolderYieldsAfterPartialPartitions` in `test/protocol`, which fails as expected with 100 of 100 seeds.
