# Bug 252: a truncated copy passed for current, and a repair returned its zeros

- **Found by:** an independent tester (a model).
- **How it showed:** The secondary's data file lost its tail, and the sole copy had an unreadable block in that range. The read succeeded with zeros.
- **Cause:** The example refused only an empty data file. A shorter one kept its generation, the resynchronization padded it, and the repair of [bug 188](bug-188-unreadable-block-of-new-primary.md) took the padding for data. As primary it would have truncated the other copy.
- **Fix:** A copy stores the volume's size. With a generation and a shorter data file, it neither starts nor accepts a resynchronization, and tells the operator to empty its directory. A second tester truncated a running copy, whose next write left a hole that then overwrote the intact copy. The rule of [bug 273](bug-273-truncation-races-write.md) has replaced the checks that were added for that.
- **Test:** `TestTruncatedCopyIsNeitherStartedNorPadded` and `TestTruncatedSecondaryServesNoTerm`.
- **Cost:** One synchronous write per resynchronization, and one `statx` of the cached size per write. `fstat` waited for slow reads on FUSE. A truncated copy needs an operator.
