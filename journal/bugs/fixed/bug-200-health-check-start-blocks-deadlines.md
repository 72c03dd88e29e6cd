# Bug 200: with `--health-check`, a short stall of the log killed a healthy command

**Found by** an independent tester (a model).

**Symptom.** Standard error was on a FUSE file system that stalled for 9 s. With a 10 s lease and `--health-timeout 60s`, the command was stopped after 6 s, and the wrapper reported a lost lease.

**Cause.** The loop that publishes the guard's deadlines waited for the check's `ForkExec`, whose `execve` flushes a copy of standard error.

**Fix.** The loop does not wait for the start of the check. Since [bug 244](bug-244-health-check-fork-stops-renewals.md), another process starts it.

**Test.** `TestCommandOutlivesBlockedStartOfHealthCheck` and `TestHealthChecksNeedNoForkOfWrapper`. The fault was also run on real processes.

**Cost.** A blocked start delays the release by at most 1 s. No check finishes during the stall, so one that exceeds `--health-timeout` still stops the command.
