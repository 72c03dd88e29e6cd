# Bug 612: a change of a cell ends its leases if a majority cannot store the map (open)

- **Found by:** an independent checker (a model), while it examined whether [bug 237](../fixed/bug-237-stalled-disk-blocks-next-map.md) is still fixed.
- **How it shows:** On real processes, the state writes of three of a cell's five members began to fail half a second into `volume move`. In both runs, all 600 leases expired,
  and the volumes had no primary until the disks worked again, 16 to 19 s later. `status` said "unavailable" and named the disks. Safety held. It misses P7.
- **Cause:** A majority of all acceptors commits the version, and the two other members enforce it, so the holder fetches it. The three enforce a map only after its write, and refuse
  the new epoch (C2). Neither epoch has a quorum. The rebinding, the beginning of a wave and its finish all do that, so `map apply` and the controller's repairs are affected too.
- **When it does not show:** A disk that has failed an earlier write makes the controller wait. With disks that failed before the command, or in fewer than three members of the cell, no lease ended.
- **Fix:** None. Enforcing a signed map before its write would remove the cause, as the fix of bug 237 did. It changes M2 and M4, and was not tried.
- **Test:** `TestFailedDisksDuringChangeKeepHolder` in `test/moves` marks it, and requires that two failed disks cost nothing.
