# Bug 852: after a reboot, a restored volume directory overwrote the copy with later writes

- **Found by:** an independent tester (a model).
- **How it showed:** A volume's directory of `host` was restored in place, without `state.db`, and the server rebooted. It returned old data, and overwrote the stale copy, which had a later write.
- **Cause:** The generation was in the state file, so the cell accepted the copy. The counter's floor there was ignored after a reboot, because the counter was never synced.
- **Fix:** That of bug 760: the counter is synced before a record stores it, so its floor holds after a reboot. The advance that makes a witness stale stores a floor above all of that witness's writes.
- **Test:** `TestRestoredDirectoryIsBelowFloorOfStateFile` in `replica`.
- **Cost:** See bug 760.
