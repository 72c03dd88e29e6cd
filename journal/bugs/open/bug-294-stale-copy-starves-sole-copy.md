# Bug 294: a stale copy whose `AskPeer` failed starved the sole copy (partly open)

- **Found by:** an independent tester (a model).
- **How it showed:** After a restart of the whole cell, the sole copy's `Acquire` took 2.3 to 6.1 s from the end of the restart wait.
  Its `TryAcquire`, every 200 ms, got no grant in 30 s.
- **Cause:** The members knew no generation, so they accepted the stale copy's attempts, each of which occupies the record for a
  first grant. The sole copy was the last holder, so each new `Acquire` of the stale copy went before it.
- **Fix:** A prepare has `FlagSoleCopy`, which orders its waiter before the standbys (S3), because the other copy cannot win.
  A failed attempt, silence or a release still moves it back. Eligibility (G3, G4) is unchanged.
  `Acquire` takes 0.02 s in five runs on real processes.
- **Test:** `TestSoleCopyPrecedesStaleCopyAfterCellRestart`.
- **Cost:** By reasoning: one flag in the prepare. A forced claim goes behind a sole copy that still competes.

## What remains

A try registers no waiter, so it has no position in the order, and the stale copy proposes again at once.
That also affects a new volume, without a restart or a sole copy.
`TestTryOfSoleCopyWinsAgainstStaleCopyAfterCellRestart` marks this. The fix of [bug 300](../fixed/bug-300-retrying-standby-starves-others.md) does not change it.

The cancelled attempts of [bug 360](../fixed/bug-360-cancelled-attempts-starve-standby.md) starve a try in the same way, without replicas: each occupies the record, which renews the waiter's reservation against tries (S8).
An independent tester (a model) found about 20 of 30 volumes without a primary after 30 s, and 16 before that fix. With a backoff of 20 ms all had one within 5 s.
`TestCancelledAttemptsDoNotStarveTry` marks this. No fix was tried for this case.

A backoff of 1 s after an unanswered `AskPeer` was tried in the simulator. The try then won against one long `Acquire`, but not
against one that was repeated each second, because a new claim has no backoff. It would also delay the recovery of a current copy,
so it was not kept. A fix needs a try to reserve a turn.
