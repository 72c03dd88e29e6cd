# Bug 929: without an inventory check, a crashed holder without a standby raises only warnings

- **Found by:** the developer of the fix of [bug 780](../fixed/bug-780-outage-raises-no-critical-alert.md), a model.
- **How it showed:** No controller checks an inventory, and a holder without a standby crashes. Its volumes freeze. `VoleaseHolderFailed` and
  `VoleaseVolumesNotChecked` fire, but no critical alert does.
- **Cause:** The acceptors export counts of leases, and only the inventory says which volumes should have one.
- **Test:** `TestCrashWithoutInventoryRaisesCriticalAlert`.
- **Why it stays:** A rule on the fall of the lease count raised [false alerts](../fixed/bug-921-failover-raises-critical-alert.md). An exact one
  needs acceptors that remember each failed volume until its next grant or deletion, which has not been tried.
