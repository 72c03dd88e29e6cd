# Bug 179: a standby with a stalled log won the lease and never started its command

**Found by** an independent tester (a model).

**Symptom.** The standard error of `volease run` was a file on a stalled FUSE file system. The wrapper won, and renewed without a command, so the volume had no primary.

**Cause.** The guard's `execve` flushed a copy of that descriptor, so `ForkExec` did not return, and the timeout of the start had not begun. A health check is started in the same way.

**Fix.** Both calls have a timeout: 10 s plus the lease duration, after which the wrapper releases the lease, and `--health-timeout`.

**Test.** `TestBlockedForkOfGuardTimesOut`. The fault was also run on real processes.

**Cost.** The volume has no primary until the timeout. A running command whose own exit blocks on that file still keeps the lease, because it may have a write in flight.
