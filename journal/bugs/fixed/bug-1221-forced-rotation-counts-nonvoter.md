# Bug 1221: `key rotate --force` counted an acceptor that does not vote

- **Found by:** an independent tester (a model).
- **How it showed:** Of five acceptors, one was wiped or had its UDP ports blocked, and the rotation omitted two others. All 30 leases expired.
- **Cause:** Each acceptor that answered on TCP counted for the majority. Before [bug 864](bug-864-forced-rotation-spares-acceptor.md), an omitted running acceptor stopped the rotation.
- **Fix:** In each step, a cell with a member that lacks the step needs a majority of voting members that have it, also without `--force`.
  Before a forced rotation uses the key, the cells of the omitted running acceptors need a ready majority for each holder, as for `ok-to-stop`.
  Both cases are now refused in the first step, and lose no lease.
- **Test:** `TestForcedKeyRotationCountsOnlyVotingAcceptors` and `TestForcedRotationNeedsReadyMajority`.
- **Cost:** A rotation that omits an acceptor waits for the restart of another. Unlike `ok-to-stop`, it does not wait for new evidence about each path.
