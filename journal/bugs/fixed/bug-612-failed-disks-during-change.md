# Bug 612: a change of a cell ends its leases if a majority cannot store the map

- **Found by:** an independent checker (a model), while it examined whether [bug 237](../fixed/bug-237-stalled-disk-blocks-next-map.md) is still fixed.
- **How it shows:** On real processes, the state writes of three of a cell's five members began to fail half a second into `volume move`. In both runs, all 600 leases expired,
  and the volumes had no primary until the disks worked again, 16 to 19 s later. `status` said "unavailable" and named the disks. Safety held. It misses P7.
- **Cause:** A majority of all acceptors commits the version, and the two other members enforce it, so the holder fetches it. The three enforce a map only after its write, and refuse
  the new epoch (C2). Neither epoch has a quorum. The rebinding, the beginning of a wave and its finish all do that, so `map apply` and the controller's repairs are affected too.
- **When it does not show:** A disk that has failed an earlier write makes the controller wait. With disks that failed before the command, or in fewer than three members of the cell, no lease ended.
- **Fix:** An acceptor changes its state in memory, enforces it, and then writes it. A reply to a controller still waits for the write, and the drained version is at most the stored one.
  See [the decision](../../decisions/enforce-before-write.md). A slow disk no longer delays handovers during a change either.
- **Test:** `TestFailedDisksDuringChangeKeepLease` in `test/operations`, on real processes. The marked test could not see the fix, because `test/moves` has its own acceptor node.
  `TestMapIsEnforcedBeforeItsWriteAndDrainedOnlyAfterIt` and `TestVoteIsNotRevealedBeforeItsWrite` check the order, and `TestRandomMovesAndFailedDisks` the safety of a restart with an earlier map.
- **Cost:** No format changes. After a failed write, an acceptor also refuses a controller's reads until a write succeeds. Members of `d0ca6e42` keep the bug until they are upgraded.
