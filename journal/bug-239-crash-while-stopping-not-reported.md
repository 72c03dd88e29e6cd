# Bug 239: `status` said "ok" after a client crashed in `STATE_STOPPING`

- **Found by:** an independent tester (a model).
- **How it showed:** A sole writer with 500 leases crashed during a `Transfer` whose standby had died. No volume had a primary, and `status` counted none. A client that crashed during a drain gave the same result.
- **Cause:** The fix of [bug 202](bug-202-unused-grant-clears-vacancy.md) marked a lease as failed in only one of the ways to release it. A drain that the client never confirmed counted as an orderly release.
- **Fix:** The agent marks the lease when it learns of the failure, before any release or handover. A drain without `Release` by the last deadline is a failure. A transfer is one if its standby, named or not, no longer confirms after the client has stopped.
- **Test:** `TestClientThatFailsWhileStoppingIsMarkedAsFailed`, `TestHandoverWithoutSuccessorIsMarkedAsFailed` and `TestTransferToAnyStandbyEndsWithHandover`.
- **Cost:** A client that ignores `STATE_STOPPING` in a drain counts as an expiration in monitoring. A transfer to any standby that passes through `STATE_STOPPING` asks the standby once more.
