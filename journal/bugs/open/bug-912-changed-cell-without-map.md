# Bug 912: a restarted acceptor that cannot get a later map casts no vote in the cells that it changed (open)

**Found by** an independent tester (a model), as part of [bug 910](../fixed/bug-910-announced-map-freezes-pod.md).

**Symptom.** A pod loses power, and one of its cells gets a new epoch meanwhile, as by `volume move`. The pod starts, hears of that version during its
restart wait, and is isolated before any of its acceptors has the map. That cell grants nothing until the map arrives, which breaks P4. `d0ca6e42` granted.

**Why no fix exists.** In run A, the pod was off while the cell became joint. In run B, it drained the joint version and reported that to a controller, and was
then rolled back. The pod's disks and its peers' maps are the same in both runs. In run B the controller may finish the change at any time (M6), so a vote under the
old configuration breaks P1. In run A, P4 demands that vote. The pod cannot tell the runs apart, and P1 ranks first.

Two cases withhold more votes than this argument needs:

- A peer of `d0ca6e42` names no unchanged cells. If only such peers announce the latest version, the acceptor votes in no cell.
- An answer has at most 32 ranges of unchanged cells. If the changes split the acceptor's cells into more, it omits those with the fewest.

**Test.** `TestNodeWithoutLaterMapVotesInChangedCell` in `internal/node/acceptornode`, marked as expected to fail.
