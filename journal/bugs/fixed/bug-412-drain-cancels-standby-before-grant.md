# Bug 412: a drain cancels a standby before a late grant

- **Found by:** an independent tester (a model).
- **How it shows:** A holder is drained, its standby confirms, and the standby's server is drained too. If the grant needs over 15 s, the volume ends on neither
  server, and both drains can exit with 0. A partition of the holder at its release caused that. So did 1 Mbit/s from the standby, for 3,347 to 9,022 of 20,000 volumes.
  No terms overlapped. In the run with 9,022, on saturated CPUs, the first drain counted only 19,205 releases, which was not traced.
- **Cause:** `maxHandoverDuration` is a constant that leaves 2 s for the release and the grant. An undelivered release takes up to a lease duration, and a bulk handover has no bound.
- **Tried:** 25 s instead of 15 s, on real processes, in one run each. The partition then left a primary with 10 s leases, but none with 20 s leases. It was not kept: by reasoning,
  it also adds 10 s to each drain whose standby confirmed and does not win, and to [bug 413](../fixed/bug-413-resume-keeps-withdrawal.md), neither of which needs a fault.
- **Considered, but not tried:** Adding the map's lease duration, which has the same costs and does not bound a bulk handover. A complete fix keeps the standby until
  the cell reports a later term, or the holder is known to keep its lease.

## The fix

The standby stays until a lookup ends the handover, and a drain succeeds only after a lookup has shown the successor. See [the decision](../../decisions/drains-end-on-a-successor.md).
The tests are `TestDrainKeepsStandbyUntilHolderLeaseExpires` and, on real processes, `testDrainsWaitForLateGrant`.
