# Bug 148: a traced init process could not crash, and kept the lease

**Found by** an independent tester (a model), in the unreleased fix of [bug 64](bug-64-run-descendant-survives.md).

**Symptom.** After a segmentation fault or `abort()`, a traced init process of a PID namespace repeated the fault without end. The volume never moved.

**Cause.** Linux exempts an init process from unhandled signals, and lifts that exemption for a fault only if the process is not traced.

**Fix.** The guard repeats the instruction in a single step. If the fault recurs, it detaches the thread, which then dies as usual. Otherwise, and for SIGTRAP and SIGSYS, it sends SIGKILL.

**Test.** `TestFaultOfTracedInitIsFatal`.

**Cost.** In the second case, the exit status is that of SIGKILL, and there is no core dump.
