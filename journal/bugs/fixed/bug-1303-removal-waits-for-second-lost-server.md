# Bug 1303: `remove-copy` waited for a second lost server

- **Found by:** an independent tester (a model), on real processes.
- **How it showed:** With two of three servers lost, the guide's first `remove-copy` did not return, and `add-copy` refused a fifth copy. I/O continued.
- **Cause:** The command waited until all remaining copies were current, which only the deletion of files needs.
- **Fix:** If the removed server is down, the command succeeds with a warning once all members of the replica set run and have the new placement, and all other copies are down.
  It deletes nothing in that case. It still waits for a member that is down, which could become primary with the old placement.
- **On real processes:** All four commands succeeded in 2 of 2 runs, and left 3 of 3 copies current.
- **Cost:** That removal takes 5 s, because the check follows the first unsuccessful wait. With silent servers, a tester measured 16 s.
- **Remaining:** A tester found that `remove-copy` keeps waiting if the removed server returns while the other copy stays lost.
- **Test:** `TestTwoLostServersAreReplacedOneAfterTheOther` and `TestRemovalOfLostCopyWaitsForLostMember` in the example.
