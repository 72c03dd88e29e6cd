# Bugs 450 and 451: a handover or a change of the peer makes a healthy copy stale

- **How it showed:** After a clean `Transfer`, one read made the former primary stale until a full resynchronization had ended (450). Pointing the primary at a replacement made the healthy secondary stale at once (451).
- **Cause:** A term knew nothing about another copy until it had compared all data, and could only answer by continuing alone.
- **Fix:** The former primary reports which copies had all of its writes, and the bitmaps bound the differences after a crash. A member stays until a request misses it, and a removed peer until its replacement is current. See [the decision](../../decisions/replica-sets.md).
- **Tests in `replica`:** `TestCleanHandoverKeepsAllCopiesCurrentAndCopiesNothing`, `TestDrainedCopyStaysCurrent` and `TestReplacedPeerStaysCurrentUntilReplacementIs`.
