# Bug 239: `status` said "ok" after a client crashed in `STATE_STOPPING` (partly open)

- **Found by:** an independent tester (a model).
- **How it showed:** A sole writer with 500 leases crashed during a `Transfer` whose standby had died. No volume had a primary, and `status` counted none. A client that crashed during a drain gave the same result.
- **Cause:** The fix of [bug 202](bug-202-unused-grant-clears-vacancy.md) marked a lease as failed in only one of the ways to release it. A drain that the client never confirmed counted as an orderly release.
- **Fix:** The agent marks the lease when it learns of the failure, before any release or handover. A drain without `Release` by the last deadline is a failure. A transfer is one if its named standby no longer confirms after the client has stopped, or if it names none and the cell reports none. A second check for that case was undone: it made 607 of 2,000 handovers late at 1 Mbit/s.
- **Test:** `TestClientThatFailsWhileStoppingIsMarkedAsFailed`, `TestHandoverWithoutSuccessorIsMarkedAsFailed` and `TestTransferToAnyStandbyFailsIfNoneRemains`.
- **Cost:** A client that ignores `STATE_STOPPING` in a drain counts as an expiration in monitoring. So does a transfer whose check times out under overload.

## What remains

The cell reports a crashed standby until it misses a heartbeat. A drain, or a transfer to any standby, that releases in that time counts as deliberate.
`TestTransferToStandbyThatHasJustCrashedIsMarkedAsFailed` is marked as expected to fail.
