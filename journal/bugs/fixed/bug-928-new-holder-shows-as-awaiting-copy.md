# Bug 928: a new holder shows as `awaiting_copy` until its first renewal

- **Found by:** an independent tester, a model.
- **How it showed:** The status page showed a healthy new holder without copies as `awaiting_copy` for 0.5 s, and advised a promotion.
- **Cause:** The fix of [bug 863](../fixed/bug-863-explain-blames-waiting-copy.md) infers the wait from a majority of records without a renewal, which every new holder has.
- **Fix:** After such records, the status page waits for the first renewal, and `explain` repeats its lookup. A flag in the record would need a new field in
  every proposal, and could still not say whether the other copies have answered.
- **Test:** `TestNewHolderWithoutCopiesAwaitsNoCopy`.
- **Cost:** For a waiting copy, the page takes a renewal interval and 0.5 s, and `explain` one more lookup.
