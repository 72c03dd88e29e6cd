# Bug 295: `status` reported lost majorities when one server lost the renewal port

- **Found by:** an independent tester (a model), on real processes. It is a regression of the fix of bug 286.
- **How it showed:** One server's traffic to or from the renewal ports was dropped. `status` printed `unavailable` and exited with 1, although grants and lookups succeeded.
- **Cause:** A cell's count of spare members was that of the holder that reaches the fewest, and `status` and the status page read a negative count as a lost majority.
- **Fix:** Only the members' votes can make the count negative. A holder without a majority still makes its cells degraded, and `ok-to-stop` still refuses.
- **Test:** `internal/node/control`: `TestHolderWithoutMajorityLeavesCellAvailable`.
- **Cost:** None (reasoned).
