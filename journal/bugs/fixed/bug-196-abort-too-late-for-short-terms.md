# Bug 196: the abort for stranded holders is too late for terms without their full duration

- **Found by:** an independent tester (a model).
- **How it showed:** A server with leases of 10 s did not reach the new members. A `map apply` within 1 s of an abort ended 50 of 50 leases, and a first one ended 28 and 40 of 50 that were 1 s old.
- **Cause:** The check waits half a lease, and assumes that each term has `lease_duration` less `renew_interval` left. A new term, or one that has missed a renewal, gains its duration only in steps.
- **Fix:** The probe version of [bug 95](bug-95-unusable-new-members.md). No lease depends on the time of the abort.
- **Test:** `internal/membership/reconfig`: `TestStrandedHolderKeepsLeaseAcrossRepeatedChange`. `test/operations`: `TestChangeIsAbortedIfHolderDoesNotReachJoiningMembers`.
- **Cost:** See bug 95.
