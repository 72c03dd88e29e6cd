# Bug 164: `volease run` no longer started where the release did

**Found by** an independent tester (a model), in the unreleased fix of [bug 64](../fixed/bug-64-run-descendant-survives.md).

**Symptom.** The start failed with a `pids.max` of 24 or less, with a memory limit of 16 MB, and under a seccomp filter that kills the caller of
`memfd_create` or `getsid`. Worse, a trial that could not create a thread counted as a denial, so the command could run with a weaker containment.

**Cause.** Wrapper, guard, trial guard and trial command were four Go processes at once. The two calls were new.

**Fix.** The wrapper runs the trials itself, before it asks for the lease. Auxiliary processes use one processor and no signal subscription.
A trial counts as a denial only with evidence of one; any other failure is an error that names the limits. Sessions and process groups come from `/proc`, and `ppoll` and
`getrlimit` are gone. Under an inherited filter, `memfd_create` has a trial, and a file on a tmpfs replaces it.

| Peak in a cgroup, 2 CPUs | Release | Before | After (30 runs) |
| --- | --- | --- | --- |
| Tasks | 16 to 19 | 30 to 34 | 20 to 22 |
| Memory | 7 MB | 22 MB | 12 to 16 MB |

Up to 6 MB of the last figure belong to processes that have exited, which that kernel frees late.

**Still open** below those figures: the command starts through a third Go process, so that a blocked `execve` [cannot block the guard](../fixed/bug-85-run-blocked-execve.md).
The trial usually fails first, with a clear error and
no lease; the OOM killer can also end the wrapper. A filter that kills on `fstatfs` ends a guard that has inherited a regular file, and the error names SIGSYS.

**Rejected prototype.** The guard and the trial guard started their child with a raw `clone`, between the runtime's private fork hooks. The table has the starts that succeeded, of 20, on 3 CPUs.

| `RLIMIT_NPROC` | 14 | 16 | 18 | 20 | 22 | 24 |
| --- | --- | --- | --- | --- | --- | --- |
| Unchanged | 0 | 0 | 0 | 4 | 19 | 20 |
| Raw `clone` | 0 | 0 | 18 | 20 | 20 | 20 |
| Also one processor for the guard | 0 | 11 | 20 | 20 | 20 | 20 |

The marked test has a limit of 16, so it still fails in about half of the runs. The package's other tests passed, except two that pause the trial command and were skipped.
Six tasks do not justify 100 lines that run without the Go runtime in the containment. Its first version inherited `PR_SET_DUMPABLE`, and so took ptrace for denied.

**Tests.** `TestTrialRunsWithoutGuard`, `TestLackOfTasksSelectsNoWeakerMechanism`, `TestCommandRunsUnderFilterThatKillsOnOptionalCalls` and
`TestLackOfSharedMemoryIsReported`. `TestCommandStartsWithTasksForTwoGoProcesses` marks the open part.

**Cost.** A standby runs the trials at its start, and a takeover no longer waits for them. If the host denies a mechanism later, the guard fails and the wrapper exits with 1.

An independent tester (a model) also kept a command at the shared task limit for 3 s. In 5 of 32 runs the Go runtime of the wrapper or the check runner could not create a thread and aborted, and the command was stopped. The runtime aborts whenever it cannot create a thread, and no prototype addressed that.
