# Bug 199: a wrapper that had started no command renewed without end

**Found by** an independent tester (a model).

**Symptom.** A standby's standard output or input was on a stalled FUSE file system. It won, logged the timeout of the start, and kept the lease for as long as the stall lasted.

**Cause.** The guard blocked uninterruptibly while it closed that file. The wrapper killed it and waited for its exit without a timeout. It waited in the same way for a guard that had sent its result. The timeout of the start did not cover the command's `execve`.

**Fix.** One compare-and-swap in shared memory decides whether the guard starts the command or the wrapper cancels the start. The wrapper waits without a timeout only if the command may be running. Otherwise it waits at most 1 s. The timeout now ends after `execve`.

**Test.** `TestRunReturnsIfGuardCannotExitBeforeStart`, `TestBlockedExecutionIsStopped` and `TestStartIsEitherCommittedOrCancelled`. The fault was also run on real processes.

**Cost.** The volume has no primary for 11 s plus the lease duration.
