# Bug 764: a copy kept its rank after a move

- **Found by:** an independent tester (a model).
- **How it showed:** `rebalance` left a volume on the second server of its placement.
- **Cause:** The rank was an option of `OpenCopy`, and could not change.
- **Fix:** `Copy.SetRank` repeats a waiting request, and passes the rank to a held lease through `Lease.SetRank`. The example calls it with each placement.
- **Test:** `TestRanksFollowPlacement` in the example.
- **Cost:** Two new methods. A standby whose rank changes registers again.
