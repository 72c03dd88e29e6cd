# Bug 903: a complete copy cannot be promoted after a write during its comparison

- **Found by:** the author of the fix for [bug 901](../fixed/bug-901-promotion-of-partial-rollback.md). It is the rest of bug 761, and `d0ca6e42` has it too.
- **How it shows:** A copy returns with every write and a lowered write counter. It receives a write before its comparison ends, and the primary is lost for good. `Promote` returns `ErrRebuilding`.
- **Why no fix exists:** Take a copy whose counter is damaged, and one that is rolled back to the time of that counter. Both have the same state, and get the same messages until the comparison finds a difference.
  After a mirrored write, the first has data of a single time and the second does not, so `Promote` is wrong for one of them. To withhold that write only moves the problem to the comparison, which then copies it.
  That leaves an undo log in the store, or a stall of all writes for the whole comparison. The package cannot read the data, and writes may stall only for a peer timeout.
- **Attempt:** A mirrored write did not mark the copy as rebuilding. This bug's test passed, and `Promote` accepted mixed data in both `client` cases of `TestPromoteRefusesPartlyResynchronizedRollback`, which is bug 901.
- **What is fixed:** Since [bug 902](../fixed/bug-902-rollback-within-term-overwrites-witness.md), a power loss does not lower a secondary's counter (`TestSecondaryCanBePromotedAfterPowerLossAndWrite`).
  Since [bug 1023](../fixed/bug-1023-rollback-of-last-write.md), it does not lower that of an idle primary (`TestIdlePrimaryCanBePromotedAfterPowerLossAndWrite`). A damaged counter
  remains, and the power loss of a primary during a write.
- **Test:** `TestCompleteCopyCanBePromotedAfterWriteDuringComparison` in `replica`, which is expected to fail.
