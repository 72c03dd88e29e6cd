# Bug 267: `ok-to-stop` approved stopping all planned members

- **Found by:** an independent tester (a model), as a lead. A developer (a model) reproduced it on real processes.
- **How it showed:** During the probe version of a change, it approved all three joining members. `map apply` committed the joint version, they were stopped, and the holder lost its lease.
- **Cause:** It counted only the member sets that are in a quorum.
- **Fix:** It counts a cell's planned members as a second set, as in the joint version. `status` still counts only the quorum's sets.
- **Test:** `test/operations`: `TestStopOfPlannedMajorityIsRefused`.
- **Cost:** While a planned set has no ready majority, it refuses every member of that cell, until the set recovers or the change is aborted.
- **Today:** There is no probe version, so a cell has no planned members outside its quorum. `TestStopOfNewMajorityIsRefused` covers the new set of a joint cell.
