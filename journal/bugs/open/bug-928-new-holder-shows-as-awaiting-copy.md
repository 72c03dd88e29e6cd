# Bug 928: a new holder shows as `awaiting_copy` until its first renewal

- **Found by:** an independent tester, a model.
- **How it showed:** The status page showed a healthy new holder without copies as `awaiting_copy` for 0.5 s, and advised a promotion.
- **Cause:** The fix of [bug 863](../fixed/bug-863-explain-blames-waiting-copy.md) infers the wait from a majority of records without a renewal, which every new holder has.
- **Test:** `TestNewHolderWithoutCopiesAwaitsNoCopy`.
- **Why it stays:** No fix has been tried; a record would have to say that its owner waits for another copy. The explanation no longer advises
  a promotion, and asks for a second query.
