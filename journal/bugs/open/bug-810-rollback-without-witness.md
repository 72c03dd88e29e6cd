# Bug 810: a rollback without any running witness serves old data

- **Found by:** an independent tester (a model), as a case of [bug 277](../fixed/bug-277-data-file-overwritten-in-place.md).
- **How it shows:** A sole copy is moved, and its source is not deleted. The target acknowledges a write and stops, the whole cell restarts, and the source starts. It returns old data.
  The same holds if all current copies are moved, or if a block device is rolled back while no copy with later writes runs.
- **Why no fix exists:** Compare the history in which the target never ran. The source's files are the same, because copying only reads them. The acceptors keep generations in memory, and every other running copy
  is unchanged. All running nodes are in equal states, and there P4 and P5 require the grant. Only a durable generation on the acceptors, a disk write for each advance, would separate the two.
  A false `Copy.ConfirmMove`, for a directory whose source has run since, equals a true one in the same way.
- **What is fixed:** A move that leaves a current copy in place, and every restore that replaces the files. The copy that returns with the lost writes is not overwritten, if they are of a term that the primary has skipped,
  and among its last 16 terms with an advance ([the decision](../../decisions/copied-directories.md)).
- **Test:** `TestSourceOfMovedSoleCopyReturnsNoOldData` in `replica`, which is expected to fail.
