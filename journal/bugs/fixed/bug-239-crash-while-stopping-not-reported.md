# Bug 239: `status` said "ok" after a handover without a successor

- **Found by:** two independent testers (models).
- **How it showed:** A sole writer with 500 leases crashed during a `Transfer` whose standby had died. No volume had a primary, and `status` counted none. It also counted 0 of 100 when a healthy client released in a drain or a transfer after the standby had confirmed and exited.
- **Cause:** The fix of [bug 202](bug-202-unused-grant-clears-vacancy.md) marked a lease as failed in only one of the ways to release it. Also, the cell could not tell a handover from the release of a deleted volume.
- **Fix:** The agent marks the lease when it learns of its client's failure, before any release or handover. A drain without `Release` by the last deadline is a failure.
  Each other release after the confirmation of a transfer or a drain has `FlagHandover`. The acceptors log it as a vacancy without an expiration, and report that from 5 s later until a renewal follows.
- **Rejected:** Two rules predicted the successor at the holder. A second check made 607 of 2,000 handovers late at 1 Mbit/s. `HasStandby` stays true for 29 to 36 s after a crash.
- **Test:** `TestClientThatFailsWhileStoppingIsMarkedAsFailed`, `TestOnlyConfirmedHandoverExpectsSuccessor`, `TestStatusCountsHandoverToStandbyThatHasJustCrashed`, and those in `test/protocol/census_handover_test.go`.
- **Cost:** A client that ignores `STATE_STOPPING` in a drain counts as an expiration in monitoring. A handover sends no further datagram. By reasoning, it takes about 100 bytes at each member for
  5 minutes, and as many handovers as expirations delay the comparison of logs equally. Handovers are not logged while the log is over half full.
