# Bug 166: a paused connector sent a dead VM's write

- **Found by:** an independent tester (a model), while trying to break the fix of [bug 143](bug-143-dead-vm-write-returns.md).
- **How it showed:** A connector was paused while it opened a session for a write. Its VM died, restarted elsewhere and overwrote the block. When the connector resumed, the old write replaced the acknowledged one, in 10 of 10 trials.
- **Cause:** The connector checked the request's context, which ends only after a poll, a kill and an end of file. All of those ran after the pause, and lost the race against the write.
- **Fix:** Each request carries its NBD client's socket, and the connector polls that before each attempt, after it has opened the session. The fencing rules say so.
- **Test:** `TestWriteOfDeadVMIsNotSentBeforeItsCancellation`.
- **Cost:** One system call per write, and one listener per NBD connection.
