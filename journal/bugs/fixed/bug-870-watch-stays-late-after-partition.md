# Bug 870: a watch that begins in a partition stays late after it

- **Found by:** an independent tester (a model).
- **How it showed:** One pod of a two-pod cell was cut off for 20 s while watches began. Half a minute after that, 29 to 63 of 384 reports of a new holder took over 1 s, and up to 3 s.
- **Cause:** `standingWaits.encodeRegistration` gives up on an unresponsive member after a lease duration. A member that was only cut off announces no start, so the watch has no wait
  until its next direct confirmation, or for up to 10 minutes.
- **Fix:** The client remembers such a member, and repeats its registrations at the next reply from its lookup port. The path monitor already probes it once per renewal interval.
- **Test:** `TestWatchFromPartitionIsPromptAfterIt`. It now calls `ProbePaths` as the driver does, and allows 6 s instead of 30 s after the partition.
- **Cost:** A member that returns from a crash can get each registration twice.
