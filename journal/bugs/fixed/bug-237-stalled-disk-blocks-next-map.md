# Bug 237: an acceptor with a stalled disk enforced no further map

- **Found by:** an independent tester (a model).
- **How it showed:** Two of three members had a stalled disk. `map apply` timed out at the barrier, `status` said "ok", and the advised `map abort` ended 50 of 50 leases.
- **Cause:** The file write held the mutex of map updates, so the abort's version never came into force there. Only a write that returned could be reported as failed.
- **Fix:** One goroutine writes the state directory, without the mutex. A write that takes over 4 s is reported as failed until it completes; a second tester found that the removal of the provisional mark needs that too. A map still counts as stored only after it is in force and synced.
- **Test:** `TestStalledWriteKeepsNoMapFromComingIntoForce` and `TestFailedRemovalOfProvisionalMarkIsReported`.
- **Cost:** A push to an acceptor whose write takes over 4 s fails, instead of over 5 s.
- **Later:** The map consensus reversed this fix, and enforced a map only after its write. The loss of leases came back, and was fixed again, as [bug 612](../fixed/bug-612-failed-disks-during-change.md).
