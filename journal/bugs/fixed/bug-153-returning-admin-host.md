# Bug 153: a returning admin host revived replaced acceptors

- **Found by:** an independent tester (a model), while trying to break the fix of bug 89.
- **How it showed:** The admin host and three acceptors were lost, and the store was rebuilt elsewhere. They returned behind a partition, the acceptors wiped.
  `volease-map-push` gave them the old map, and every volume had two holders.
- **Cause:** The service trusted a store that was still the original file.
- **Fix:** It trusts no store. It pushes only where so many members have stored the configuration that no barrier can have retired it (C4).
  A first fix required only that the process had once seen a stored map, which a host that was cut off, or one outdated acceptor, satisfies.
- **Test:** `internal/membership/reconfig`: `TestUnattendedPushOfSupersededStoreRevivesNoMajority`. `internal/node/acceptornode`: `TestContinuousPushRefusesRestoredStore`.
- **Cost:** Four wiped members of five need a person again ([bug 44](bug-44-wiped-majority-stays-frozen.md)). A typed command on the former store remains [bug 65](bug-65-restored-state-and-false-off.md).
