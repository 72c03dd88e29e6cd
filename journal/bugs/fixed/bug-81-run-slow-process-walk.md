# Bug 81: on a busy CPU, `volease run` signalled its command too late

**Found by** an independent tester (a model).

**Symptom.** With hundreds of threads or workers on one CPU, the command outlived a partition by up to 52 s.

**Cause.** The guard read `/proc` for every thread before it sent a signal, and competed with the command for the CPU.

**Fix.** The guard signals known process groups and traced threads first, and no deadline waits for a walk. A POSIX timer kills
a late guard, whose exit kills the command ([bug 64](bug-64-run-descendant-survives.md)). A killed process still needs the CPU once, so the guard
takes a real-time priority, or else the shortest time slice. If it cannot exceed an inherited real-time priority, it lowers the command's by 1.

**Tests.** `TestKernelEnforcesDeadlineOfBlockedGuard` and `TestGuardRunsBeforeRealTimeCommand`. On real processes, in one run each, the last write came
1.5 s or more before the takeover: with 200 busy workers, with 400 and no `CAP_SYS_NICE`, under a quota of 20% and of 5% of a CPU, and with `SCHED_FIFO` workers.

**Cost.** A guard that gets no CPU for most of a lease now ends a command whose lease is healthy; the exit code is 1. With `CONFIG_RT_GROUP_SCHED`, a real-time guard cannot
be moved to a cgroup without real-time bandwidth. No bound exists for a command that can keep the guard from the CPU, such as one at priority 99.
