# Bug 913: a short partition aborted a wave that had to stay joint

- **Found by:** an independent tester (a model), as a variant of [bug 868](bug-868-signing-key-during-wave.md).
- **How it showed:** A cell stayed joint for a holder that did not trust the new signing key. A standby returned from a partition of 9 s, the controller aborted the wave,
  and the holder lost all 30 leases. A partition of the holder for 5 s had the same effect.
- **Cause:** The wave was kept only while the lowest version among all holders and standbys was at least the joint one. A process reports version 0 while it lacks
  the new majority, as in its first request after a partition.
- **Fix:** One process that has the joint version and lacks the newest keeps the wave (`findLaggingCells`). A holder that reports 0 counts as such a process.
- **Test:** `TestShortPartitionDoesNotAbortPinnedWave`.
- **Cost:** No format changes. A standby that reports 0 does not keep the wave, because one that receives no replies would keep it without a limit. If it also cannot
  get later maps, it cannot win in that cell after the abort until it does.
