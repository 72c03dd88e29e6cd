# Bug 994: a repeated create-volume kept the first size

- **Found by:** an independent tester (a model).
- **How it showed:** After a failed `create-volume`, a repetition with another `--size-mib` exited with 0, and the volume had the first size.
- **Cause:** The command compared the servers of an existing copy, but not its size.
- **Fix:** The status of a copy has its size, and the command refuses an initialized copy with another.
- **Test:** `TestRepeatedCreationRefusesOtherSize` in the example.
- **Cost:** None.
