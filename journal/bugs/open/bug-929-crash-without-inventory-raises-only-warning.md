# Bug 929: without an inventory check, a crashed holder without a standby raises only warnings

- **Found by:** the developer of the fix of [bug 780](../fixed/bug-780-outage-raises-no-critical-alert.md), a model.
- **How it showed:** No controller checks an inventory, and a holder without a standby crashes. Its volumes freeze. `VoleaseHolderFailed` and
  `VoleaseVolumesNotChecked` fire, but no critical alert does.
- **Cause:** The acceptors export counts of leases, and only the inventory says which volumes should have one.
- **Test:** `TestCrashWithoutInventoryRaisesCriticalAlert`.
- **Why it stays:** A rule on the fall of the lease count raised [false alerts](../fixed/bug-921-failover-raises-critical-alert.md).
- **Tried:** Each acceptor counted the renewed records that it freed without a release or a successor, for an alert on a majority's counts.
  One run each, on real processes with five members:

  | Case | Counts |
  | --- | --- |
  | A holder of 50 leases crashes without a standby | 50 at each member, which is right |
  | The same with a standby | 0 |
  | 500 releases with up to 5% loss, or while three members are cut off in turn for up to 6 s | 0 |
  | The same with cuts of 14 s | 36, 51 and 34: a false critical alert |
  | A move of 50 held volumes | 50 at each old member |

  A majority's counts need not describe the same volumes. An exact alert must compare the members' keys, as the
  [expiry log](../../decisions/inventory.md) did with eight bugs. A gauge of retained records was not tried; it would still count missed releases.
