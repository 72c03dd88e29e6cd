# Bug 1041: `TryAcquire` waited as a standby for a held lease

- **Found by:** an independent tester (a model), as a regression of an unreleased fix of [bug 294](../open/bug-294-stale-copy-starves-sole-copy.md).
- **How it showed:** If the holder had withdrawn a prepare in the last 10 s, `ErrHeld` took 650 to 830 ms instead of 2 ms. Meanwhile `HasStandby` was true,
  and a release granted the try. Failed tries left such withdrawals, so the delay sustained itself among pollers.
- **Cause:** A member took an unrenewed term for a failing attempt if its owner had the tombstone of any withdrawal. Also, a try that had
  registered at a free record stayed a waiter after another server's grant.
- **Fix:** A member answers `FlagBusy` at every record that another owner occupies. When it accepts a ballot, it refuses the registered tries of the other owners.
  A late answer to the first prepare no longer suppresses the registration at that member, which had delayed the refusal by up to 100 ms.
  Counting only withdrawn proposes was rejected, because a server whose attempt has failed can win the next one.
- **Tests:** `TestTryFailsAtOnceAfterHolderHasWithdrawnPrepare`, `TestRegisteredTryFailsWhenStandbyWins`.
- **Cost:** The tries of bug 294 are open again.
