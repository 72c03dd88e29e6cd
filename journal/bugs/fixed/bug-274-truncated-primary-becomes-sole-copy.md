# Bug 274: a truncated primary made the intact copy stale

- **Found by:** an independent tester (a model).
- **How it showed:** The primary's data file was truncated, and the secondary restarted during a write below the new end. The primary acknowledged it as the sole copy, and exited at a later write. Only a promotion that lost the write unfroze the volume.
- **Cause:** A write checked only that the file reached its own offset.
- **Fix:** The rule of [bug 273](bug-273-truncation-races-write.md). An advance of the generation follows a read, a write or a call to the other copy, and the check after each ends the term first.
- **Test:** `TestCopyWithDamagedDataFileYieldsAndDoesNotRestart/truncated`.
- **Cost:** The write waits until the intact copy runs. A truncation during the advance itself is the loss of a sole copy's disk.
