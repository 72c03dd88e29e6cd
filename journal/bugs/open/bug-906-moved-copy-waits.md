# Bug 906: a moved copy waits while the other current copy is down

- **Found by:** an independent tester (a model), in the fix of [bug 277](../fixed/bug-277-data-file-overwritten-in-place.md). `d0ca6e42` serves at once.
- **How it shows:** One server is down, the volume is idle, and the other copy is moved as documented. The volume has no primary until that server returns, or until `Promote`.
- **Why no fix exists:** The target cannot see whether its source was deleted. While the other copy is down, a write changes only the target's disk and the acceptors' memory. After a restart of the cell, the source and the
  other copy are in the same state as if the target had never run, where they must serve. They then return old data, which was bug 277. Only a disk on the acceptors, or the assumption that every source is deleted, separates the two.
  Lost writes are worse than this wait ([the decision](../../decisions/copied-directories.md)).
- **Attempt:** A target competed at once after `ConfirmMove`. It served alone, and in a unit test of that sequence the other copy then returned the value from before an acknowledged write. `TestTargetOfMoveWaitsForOtherCopy` failed too.
- **A second case:** The other copy runs `d0ca6e42`, and the cell has restarted. That release ignores `SourceIDs`, so it waits for the source's answer, while the target waits for it. Its upgrade ends the wait. A tester showed this in 3 of 3 runs. It has no test here. The target would have to answer that release under its source's ID, which is code only for an old program, and was not built.
- **What is fixed:** The waiting copy reported the role `secondary`, and now reports `stale`. Both guides tell the operator to keep the other copies running.
- **Test:** `TestTargetOfMoveServesWhileOtherCopyIsDown` in `replica`, which requires that role, and is then expected to fail.
