# Bug 921: a complete failover raised a critical alert

**Found by** an independent tester, a model.

**Symptom.** Five volumes were deleted, and then a standby took over all leases of a crashed holder. `VoleaseLeasesNotTakenOver` reported five frozen volumes.

**Cause.** The rule, added for bug 780, attributed any fall of the lease count to a failed holder.

**Fix.** The rule is deleted, because no count tells which leases ended.

**Test.** `TestAlertRules` requires no critical alert in this case.

**Cost.** [Bug 929](../open/bug-929-crash-without-inventory-raises-only-warning.md).
