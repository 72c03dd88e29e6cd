# Bug 487: a server that restarts at once after SIGKILL finds its state file locked

- **Found by:** an independent checker (a model), on real processes.
- **How it showed:** Six starts in two runs exited with `open StateFile ...: timeout`, although `wait` had returned for the killed process.
- **Cause:** `OpenHost` tried the lock once. Why the lock outlasted the process was not established; the file's memory mapping is the suspect.
- **Fix:** It waits for up to 5 s. The same two schedules then had no such exit.
- **Test:** `TestStateLogWaitsForLockOfExitingProcess` in `replica`.
