# Bug 156: a change completed once the stranded holders' leases had expired

- **Found by:** an independent tester (a model), while trying to break the fix of bug 95.
- **How it showed:** Servers did not reach the new members. With leases of 1 or 2 s, or after an interruption, `map apply` exited with 0 and every volume stayed frozen.
- **Cause:** Only servers with live leases were watched, so an expiry counted as success.
- **Fix:** The holders are listed before the push, and stay listed after an expiry while the old members hear them, or with leases below 2.5 s regardless. A resumed command also lists heard
  servers whose expired leases are still vacant.
- **Test:** `internal/membership/reconfig`: `TestChangeIsAbortedAfterStrandedHolderLostLeases`. `internal/membership/operator`: `TestFormerHoldersAreFoundBesideCurrentOnes`.
- **Cost:** With leases below 2.5 s, a holder's crash at the push aborts the change. A resumed change is aborted needlessly if a server has let a lease expire in the last hour and no longer claims that volume. The next `map apply` is not.

The probe version of [bug 95](bug-95-unusable-new-members.md) has since replaced the check after the joint push. In `internal/membership/reconfig`, this case is now in `TestStrandedHolderKeepsShortLease` and `TestChangeIsNotCompletedWhileVolumesAreFrozen`.
