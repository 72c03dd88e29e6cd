# Bug 1341: `volume delete` removes the volume of a paused holder

- **Found by:** an independent tester (a model). `d0ca6e42` has it too.
- **How it shows:** The manual says that the command exits with 3 unless the holder and the standbys have stopped. With a failover timeout of 450 ms, it exited with 3 at 0.1 and 0.4 s into a pause
  of the holder, and with 0 from 0.75 s on. Without fast failover, it exited with 3 up to the last attempt at 4.5 s, and the test shows 0 after a longer pause. A paused standby is missed too.
  After the pause, the server acquires the volume again, which the inventory no longer lists. No terms overlapped. By reading, the same holds for a server that is cut off from all acceptors,
  and the acceptors free the volume's generation as in any deletion.
- **Cause:** `selectIdleVolumes` asks only the acceptors, for which such a server has failed.
- **Fix:** None was tried, because no complete one exists while the volumes of a dead server can be deleted. Take two runs, in one of which the holder loses power, and in the other is paused or cut off
  until the command has ended. The acceptors and the command receive the same messages in both, so they decide alike. A longer wait, such as the whole lease duration after a fast failover, only moves the limit.
  Requiring a release would keep a crashed server's volumes forever, unless the operator declares it dead, which is the statement that the command already stands for.
- **Test:** `TestDeletionKeepsVolumeOfPausedHolder`, on real processes, which is expected to fail.
