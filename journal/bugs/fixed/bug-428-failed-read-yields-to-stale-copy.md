# Bug 428: a failed read makes the only eligible copy exit

- **Found by:** an independent tester (a model).
- **How it shows:** The secondary is killed at the end of its resynchronization, before it stores the generation. The primary fails to read a block before it advances again, and exits, although
  the other copy is stale (3 of 3 runs on real processes). The volume freezes. After a restart, [bug 188](bug-188-unreadable-block-of-new-primary.md) prevents the block's repair. If a write precedes the read, the block is repaired.
  The primary also exits if it was killed between publishing a generation and storing its flag, and its first read after the restart fails (2 of 2). One more restart recovers from that.
  No data is lost. It is a gap in the fix of [bug 391](bug-391-older-generation-prevents-repair.md), and no regression: `427732d` has both cases.
- **Cause:** `Term.readDisk` treats the other copy as current if the stored generation equals `divergence.getBase()`, which is already true between `proposeBase` and `confirmBase`. It also ignores `Advance.IsPending`.
- **Tried:** No fix was tried, because the code was frozen when the bug was found.
- **Test:** `replica`: `TestFailedReadKeepsTermAfterFailedAdoption`, marked as expected to fail. `TestFailedReadKeepsTermAfterFailedAdoptionAndWrite` is its control. The second case has no test.

## Final fix

A failed read calls `Lease.Transfer`, and keeps the term on `ErrNoStandby`. The cell accepts no stale copy as a standby, so the primary no longer infers whether the other copy can win.
`TestFailedReadKeepsTermAfterFailedAdoption` covers the failed adoption and the first read after a restart.
