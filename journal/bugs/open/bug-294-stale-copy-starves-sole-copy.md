# Bug 294: a stale copy whose `AskPeer` failed starved the sole copy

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

## Still open: tries

- **How it showed:** A try registered no waiter, so it had no position in the order. The stale copy proposed again at once, also for a new volume.
  The cancelled attempts of [bug 360](../fixed/bug-360-cancelled-attempts-starve-standby.md) starved a try in the same way: about 20 of 30 volumes had no primary after 30 s.
- **Partial fix:** A member answers a try with `FlagContested` if the record is free and another waiter has yet to use its turn. The try then registers,
  until another owner's ballot is accepted (S8). That replaced the reservations against tries. `TestTryOfLastHolderWinsAgainstRetryingStandbys` needs it.
- **What remains:** Attempts that occupy the record still starve a try. `TestTryOfSoleCopyWinsAgainstStaleCopyAfterCellRestart` and `TestCancelledAttemptsDoNotStarveTry` mark that.
- **Withdrawn fix:** A try also registered at an unrenewed ballot whose owner had withdrawn another in the last 10 s. It passed both tests, and the table measures it, but it made
  tries wait for held leases ([bug 1041](../fixed/bug-1041-try-waits-for-held-lease.md)). Until the first renewal, a member cannot tell a grant from a failing attempt.
- **Cost:** Such a try can take 4.1 s instead of 2 s. A try of `d0ca6e42` cannot register, and loses to a live waiter for the first 3 s of a free record, instead of 400 ms.

| Real processes: 30 sole copies poll against stale copies for 15 s | Grants | The last after |
| --- | --- | --- |
| Acceptors or polling server of `d0ca6e42`, six runs | 0 to 20 | 13.7 s or more |
| Both with the withdrawn fix, with an old and with a new rival | 30, 30 | 0.7 s |

Two other rules were rejected:

- A backoff of 1 s after an unanswered `AskPeer`. A new claim has no backoff, and it would delay the recovery of a current copy.
- Registering at every unrenewed record. Each try just after a grant then waited for the first renewal, and three traces failed.
