# Bug 150: faults between the grant and the start of the command

**Found by** an independent tester (a model), in the unreleased fixes of [bug 64](bug-64-run-descendant-survives.md) and [bug 102](bug-102-run-false-lease-loss.md).

**Symptom.** A guard that was stopped during a trial kept the lease without a command, even after SIGTERM. A paused trial selected a weaker containment.
The run failed under a seccomp filter that denies `capget` or `memfd_create`.

**Cause.** The guard arms its timers only after the trials, and the wrapper had no timeout. A trial's timeout counted as a denial.

**Fix.** Until the command starts, the wrapper resumes the guard with each update. After 10 s plus the lease duration, it kills the guard, releases the lease and exits with 1.
A trial's timeout is an error and no denial, and a trial detects a thread that a filter has killed. Capabilities come from `/proc`, and a file in `/dev/shm` replaces a `memfd_create` that fails.

**Tests.** `TestGuardStoppedBeforeStartIsResumed`, `TestGuardBlockedBeforeStartTimesOut`, `TestPausedTrialSelectsNoWeakerMechanism` and `TestCommandStartsUnderInheritedFilter`.

**Cost.** A host that needs longer to start the guard's processes cannot run the command.
