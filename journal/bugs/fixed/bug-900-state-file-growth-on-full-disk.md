# Bug 900: the state file's growth stopped every copy on a full file system

- **Found by:** an independent tester (a model), in the fix of bug 700. No release had it.
- **How it showed:** With 100 volumes on full file systems, all copies of both servers failed with ENOSPC after 7 transfers. No write was lost.
- **Cause:** The file's initial size was a constant, but a segment grows with the snapshot, and the next was appended after it.
- **Fix:** Each snapshot doubles the file with `fallocate` until each half has room for four snapshots. The segments alternate between the halves. A commit that would leave its half is stored as a snapshot
  in the other, so a refused extension only makes snapshots more frequent. A load allocates the holes that `cp --sparse=always` leaves, which a second tester found.
- **Test:** `TestStateFileCommitsOnFullFileSystem` in `replica`, with a mutant, and `TestLoadAllocatesHolesOfStateFile`.
- **Cost:** The file has 16 to 32 times the size of its records, and at least 2.3 MiB; 100 volumes took 4.5 MiB. A commit still fails if the records outgrow a half while the file system is full, or if that has no `fallocate`.
