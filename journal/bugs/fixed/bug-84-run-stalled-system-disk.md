# Bug 84: a stalled disk kept `volease run` from stopping its command

**Found by** an independent tester (a model).

**Symptom.** The executable's pages were evicted, and its disk stalled in a partition: two primaries.

**Cause.** Wrapper and guard blocked on page faults, and only they enforced the deadline.

**Fix.** The guard arms a POSIX timer that sends it SIGKILL just after the command's kill time, and its exit kills the command. That exit blocked too if the guard had
inherited a file on the stalled file system, because Linux flushes all files before it releases any pipe. The guard therefore closes inherited files that are not known to be local.

**Tests.** `TestKernelEnforcesDeadlineOfBlockedGuard` and `TestGuardKeepsNoRemoteFileOpen`. Both faults were also run on a stopped FUSE server.

**Cost.** Once the command has started, the guard's own messages are lost if standard error is such a file.
