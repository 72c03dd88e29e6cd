# Bug 225: `status` counts too few volumes without a primary after members missed whole terms (open)

- **Found by:** a developer (a model).
- **How it showed:** Three of five acceptors were cut off one at a time. In each partition, a server acquired 10 volumes and failed. `status` said "degraded" and named the server, but counted 25 of 30; before the fix of [bug 207](bug-207-status-counts-minority-expirations.md), 22.
  An independent tester (a model) saw 9,991 of 10,000 without a partition: agents were killed right after mass grants, and a rolling restart followed.
- **Cause:** A member has no entry for a term that it never saw, and `status` takes the third highest count. The count stays above 0 while the majority that saw a term answers.
- **Fix:** None was built. Members could send confirmed entries to those that lack them. Such a copy must not count as evidence, or one that races with a release could give a false entry a majority.
- **Test:** `test/protocol`: `TestTermsThatDifferentMembersMissedAreAllCounted`, marked as expected to fail.
- **Cost:** None.
