# Bug 903: a complete copy cannot be promoted after a write during its comparison

- **Found by:** the author of the fix for [bug 901](../fixed/bug-901-promotion-of-partial-rollback.md). It is the rest of bug 761, and `d0ca6e42` has it too.
- **How it shows:** A copy returns with every write and a lowered write counter. It receives a write before its comparison ends, and the primary is lost for good. `Promote` returns `ErrRebuilding`.
- **Why it stays:** The copy's state equals that after a rollback, where the same write leaves data of no single time. Only the primary's data tells them apart. Accepting both was tried, and was bug 901.
- **What is fixed:** Since [bug 902](../fixed/bug-902-rollback-within-term-overwrites-witness.md), a power loss does not lower a secondary's counter (`TestSecondaryCanBePromotedAfterPowerLossAndWrite`). A damaged counter
  remains, and the power loss of a primary, which can lose its last acknowledgment.
- **Test:** `TestCompleteCopyCanBePromotedAfterWriteDuringComparison` in `replica`, which is expected to fail.
