# Bug 726: deletions made `rebalance` and `evict` 20 times slower, and fail

- **Found by:** an independent tester (a model).
- **How it showed:** With about 17 deletions a second, 6,000 or 9,000 handovers took 68 to 118 s instead of 4 to 6 s, and the command exited with 1.
- **Cause:** Any term that had ended delayed the next batch by 3 s, also if the request had not ended it. And nothing told a deleted volume from one that had lost its primary.
- **Fix:** Only a request that the holder has accepted delays the next batch. [Lookups report deletions](../../decisions/lookups-report-deletions.md), which end a request with the new outcome `deleted`. Before it reports, a command looks its failed volumes up once more. The same 6,000 handovers took 4 to 5 s, and exited with 0.
- **Test:** `TestStoppedVolumesDelayNoBatch`, `TestOnlyMajorityAfterLatestTermProvesDeletion` and, on real processes, `testDeletionCorrectsFailure`.
- **Cost:** One more lookup per failed volume. A volume that is stopped, but not deleted before the command ends, is still a failure, as is `transfer` of a deleted volume.
- **A second case:** A second tester found that a volume which was deleted and imported again was still `deleted` until its next grant. The commands now report `no_primary` for a volume that the inventory has (`testImportRefutesDeletion`). They first waited 1 s for a running deletion, which was too short with 2 million volumes. A deletion now holds the inventory's lock while it tells the acceptors, and the commands wait for that lock (`TestDeletionHoldsLockWhileAcceptorsLearnOfIt`).
- **A third case:** The next tester found that `evict` still exited with 0 and `deleted` for such a volume, after SIGTERM during the wait for the lock, or if an earlier row of the inventory was damaged. The errors of that comparison were only warnings, and a failed second listing replaced the first. The first now stands, and an error fails the command (`testImportRefutesDeletion`).
