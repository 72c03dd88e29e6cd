# Bug 83: a guard without descriptors found no descendants

**Found by** an independent tester (a model).

**Symptom.** About 500 workers that called `setsid` used up 1,024 descriptors. They survived a killed wrapper, and SIGTERM hung.

**Cause.** Every error from `/proc`, including `EMFILE`, was read as "no children".

**Fix.** Known groups are signalled without opening a file. Only `ENOENT` and `ESRCH` mean that a process is gone; another error is logged, and
the search repeats. Process groups leave 8 descriptors free.

**Test.** `TestGuardWithoutDescriptorsKillsDescendants`.

**Cost.** Those 8 descriptors are not available for process groups.
