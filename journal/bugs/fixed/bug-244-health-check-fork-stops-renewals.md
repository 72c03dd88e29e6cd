# Bug 244: a blocked `vfork` of the health check stopped the renewals

**Found by** an independent tester (a model).

**Symptom.** `/bin/sh` was on a FUSE file system that stalled for 9 s on one CPU, or 50 s on three. With a 10 s lease and `--health-timeout 60s`, a healthy command lost its lease.

**Cause.** The wrapper started each check with `ForkExec`, in a goroutine since bug 200. Its `vfork` keeps the P and cannot be preempted until the child has opened
the executable. With `GOMAXPROCS=1`, or from the next garbage collection, no goroutine ran.

**Fix.** The wrapper never forks once the command may run. Before that it starts a check runner, which forks each check on request and reports the exit code over a socket.
The runner kills a running check when the wrapper exits.

**Test.** `TestCommandOutlivesBlockedStartOfHealthCheck`, which now blocks a real `execve` of `/bin/sh`, and `TestHealthChecksNeedNoForkOfWrapper`.
`TestRunningCheckEndsWithWrapper` and `TestExitOfCheckRunnerFailsChecks` cover the runner. The fault was also run on real processes.

**Cost.** With `--health-check`, the holder has one more process, with 7 threads and 2.5 MB of anonymous memory after 5 s. The start takes 37.9 ms instead of 37.5 ms,
and a stop 65.7 ms instead of 62.4 ms (medians of 15 alternating runs). A blocked runner delays the release by 1 s.
A killed runner is not restarted, because that needs a fork: the command is then stopped after `--health-timeout`.
