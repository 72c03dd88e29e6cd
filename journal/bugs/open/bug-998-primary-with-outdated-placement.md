# Bug 998: a copy that cannot store the placement can become primary

- **Found by:** a developer (a model), in the fix of [997](../fixed/bug-997-addition-harms-current-copy.md). `d0ca6e42` has it too.
- **How it shows:** A copy of the example store misses an `add-copy`, and is current with the old placement. It has returned with a full disk, or an interrupted `remove-copy` has removed it.
  If it becomes primary, the next change of the placement can drop the added copy, as in [991](../fixed/bug-991-removal-undoes-added-copy.md). No acknowledged write is lost.
- **Cause:** Package `replica` decides which copies can become primary, and does not know the placement.
- **On real processes:** `b` misses `add-copy c` and returns with a full ext4 disk. `a` fails, `b` gets space and becomes primary, and `remove-copy a` leaves `b` alone with `1 of 1 copies current`. That happened in 4 of 4 runs, and not with free space.
- **Attempt:** A copy kept a placement that it could not store in memory, and passed its peers to package `replica`. The volume kept `c` in 2 of 2 runs, and lost it in 2 of 2 if `b` restarted before its term.
  It does not cover a removed copy either, and was not kept.
- **Why it stays:** To keep such a copy stale costs redundancy, which was bug 997. A fix must store the placement with the replica set, which needs
  a new call and an advance for each change. Copies of `d0ca6e42` would drop it, so the present exchange would have to stay too. That was not built.
- **Test:** `TestReturningCopyThatCannotStorePlacementBecomesCurrent` in the example, which is expected to fail.
