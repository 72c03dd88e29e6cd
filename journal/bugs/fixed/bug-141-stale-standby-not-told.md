# Bug 141: a standby that became stale was never told

- **Found by:** an independent tester (a model).
- **How it showed:** It was never granted, but got `ErrStale` only after an acceptor restarted. It was never released.
- **Cause:** Acceptors removed its waiter silently.
- **Fix:** They push the refusal, and ignore the waiter until it is withdrawn.
- **Tests:** `TestStandbyThatBecomesStaleIsTold`.
- **Cost:** One push and one withdrawal per member.
