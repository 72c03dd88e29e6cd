# Bug 86: `volease run` used the `/proc` of another PID namespace

**Found by** an independent tester (a model).

**Symptom.** Under `unshare --pid` without a new `/proc`, descendants that called `setsid` were never killed.

**Cause.** The result of `getpid` was used as a name in a `/proc` that numbers processes differently.

**Fix.** The wrapper refuses to start, with exit code 2, before it asks for the lease.

**Test.** `TestRunSupervision`, "foreign /proc".

**Cost.** Such a setup must mount its own `/proc`.
