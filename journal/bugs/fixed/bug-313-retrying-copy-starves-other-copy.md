# Bug 313: a retrying copy whose `AskPeer` failed starved the other copy

- **Found by:** an independent tester (a model).
- **How it showed:** The cell knew no generation. A copy with rank 0 whose `AskPeer` failed repeated `Acquire` with a timeout of 300 ms. The other copy had rank 1 and a working `AskPeer`. 17 of 20 volumes had no primary after 5 s, and 10 or 11 after 25 s. That breaks P4 and P9. With a timeout of 500 ms or more, all had one within 2 s. After a restart of the cell, a rival with rank 1 also delayed the last holder: by 7 to 10 s with a timeout of 300 ms, 5 to 7 s with 1 s, and under 3 s with one long `Acquire`.
- **Cause:** Each new claim was undemoted and went first. Its attempt occupies the record, which resets the second waiter's delay. The fix of [bug 300](bug-300-retrying-standby-starves-others.md) covers such attempts only if the other copy is a sole copy.
- **Fix:** If an attempt has called `AskPeer` and got no grant, the client's next claims for the volume start demoted, as one long `Acquire` would continue (S3).
  That lasts until 3 s after the question's deadline, also through a pause between claims, because a distant copy needs longer than the release to propose.
  The general rule of [bug 360](bug-360-cancelled-attempts-starve-standby.md) has replaced this one.
- **Test:** `test/protocol`: `TestRetryingCopyWithoutPeerAnswerDoesNotStarveWorseRank`, `TestCopyInheritsDemotionAfterCompletedRelease` and `TestVolumeIsFreedAfterInheritableDemotion`.
  On real processes all 20 volumes have a primary within 1 s, with timeouts of 50 and 300 ms, and after a restart with 300 ms and 1 s.
- **Cost:** By reasoning: 8 bytes per volume. For those seconds the client keeps the volume's state and its heartbeats, and the copy loses its rank even if `AskPeer` has recovered.
