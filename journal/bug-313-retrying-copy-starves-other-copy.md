# Bug 313: a retrying copy whose `AskPeer` fails starves the other copy (open)

- **Found by:** an independent tester (a model).
- **How it showed:** The cell knew no generation. A copy with rank 0 whose `AskPeer` failed repeated `Acquire` with a timeout of 300 ms. The other copy had rank 1 and a working `AskPeer`. 17 of 20 volumes had no primary after 5 s, and 10 or 11 after 25 s. That breaks P4 and P9. With a timeout of 500 ms or more, all had one within 2 s. After a restart of the cell, a rival with rank 1 also delayed the last holder: by 7 to 10 s with a timeout of 300 ms, 5 to 7 s with 1 s, and under 3 s with one long `Acquire`.
- **Cause:** Each new claim is undemoted and goes first. Its attempt occupies the record, which resets the second waiter's delay. The fix of [bug 300](bug-300-retrying-standby-starves-others.md) covers such attempts only if the other copy is a sole copy.
- **Fix:** None has been tried. A claim could inherit the demotion of a predecessor that was cancelled while it awaited `AskPeer`.
- **Test:** `test/protocol`: `TestRetryingCopyWithoutPeerAnswerDoesNotStarveWorseRank`, marked as expected to fail.
- **Cost:** None.
