# Bug 997: add-copy made a current copy stale, and tags filled a disk

- **Found by:** an independent tester (a model), in the fixes of 990 and 991.
- **How it showed:** `add-copy` made a secondary with a full disk stale until it had space. During an interrupted `remove-copy`, it gave the removed copy four peers, so that this could not open again. Overwrites of old data took the last 128 KiB of a disk for tags.
- **Cause:** The empty write and the resynchronization failed if the copy could not store the placement, and went to removed copies too. Tags took any free space.
- **Fix:** The empty write excludes only copies of the placement that are silent or not current. `add-copy` waits for a current copy that answers with an error, and a resynchronization ignores such an error. A copy refuses too many peers before it stores them. New tags leave 1 MiB free.
- **Rejected:** To wait for every copy would block the replacement of a lost server.
- **Test:** `TestAdditionWaitsForCurrentCopyWithoutPlacement`, `TestAdditionKeepsRemovedCopyCurrent` and `TestReturningCopyThatCannotStorePlacementBecomesCurrent` in the example, `TestRemovedCopyRefusesTooManyPeers` in `store`, and `TestAlmostFullDiskGetsNoNewTag` in `datafile`.
- **Cost:** `add-copy` does not return while a current copy's disk is full, although the new copy is filled. [Bug 998](../open/bug-998-primary-with-outdated-placement.md) remains.
