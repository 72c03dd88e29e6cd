# Bug 870: a watch that begins in a partition stays late after it (open)

- **Found by:** an independent tester (a model).
- **How it shows:** One pod of a two-pod cell was cut off for 20 s while watches began. Half a minute after that, 29 to 63 of 384 reports of a new holder took over 1 s, and up to 3 s.
- **Cause:** `standingWaits.encodeRegistration` gives up on an unresponsive member after a lease duration. A member that was only cut off announces no start, so the watch has no wait
  until its next direct confirmation, or for up to 10 minutes.
- **Fix:** Not tried. Waiting at a majority, as for [bug 746](bug-746-watch-is-late-with-two-members-down.md), would cover a minority's partition.
- **Test:** `TestWatchFromPartitionIsPromptAfterIt` marks it.
