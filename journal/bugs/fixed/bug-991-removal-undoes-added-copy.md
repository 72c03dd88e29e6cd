# Bug 991: remove-copy undid a successful add-copy

- **Found by:** an independent tester (a model).
- **How it showed:** `add-copy C` and `remove-copy A` succeeded while B restarted, and the volume was left with one copy, which counted as complete.
- **Cause:** `add-copy` succeeded although B had missed the placement. B became primary, and the removal stored its outdated list under a newer version.
- **Fix:** `add-copy` succeeds only when every copy that can become primary has the placement. If a peer has missed it, the primary waits until the added copy is current, and then sends the placement in an empty write. A copy that misses that write is stale, and the start of its resynchronization carries the placement.
- **Rejected:** The write without the wait leaves the primary as the only current copy for the whole rebuild. To wait for every peer would block the replacement of a lost server.
- **Test:** `TestAddedCopyIsKnownToCopyThatWasDown` in the example.
- **Cost:** While another copy is down, `add-copy` takes as long as the rebuild. A primary of `d0ca6e42` keeps the old behavior. [995](bug-995-addition-succeeds-after-term.md) and [997](bug-997-addition-harms-current-copy.md) changed how the placement is sent.
