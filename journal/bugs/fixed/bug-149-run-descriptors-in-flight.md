# Bug 149: guards broke descriptor passing for their user

**Found by** an independent tester (a model), in the unreleased fix of [bug 64](bug-64-run-descendant-survives.md).

**Symptom.** With 600 children in one command, `sendmsg` with `SCM_RIGHTS` failed with `ETOOMANYREFS` in every process of a normal user. About 512 wrappers would do the same.

**Cause.** For its second signal, each process group had a pipe in the queue of a socket. Linux limits the sum of such descriptors per user.

**Fix.** The sockets are gone. All groups are readers of one pipe, and once its writer is closed, each further close signals all remaining readers.

**Tests.** `TestGuardKeepsNoDescriptorsInFlight` and `TestKillPipeKeepsWriterAboveReaders`. No descendant survived 1,000 kills during a storm of `fork` and `setsid`.

**Cost.** A group now takes one descriptor instead of two. The exit of a killed guard takes time quadratic in the number of groups, but signals all of them first.
It depends on the order in which Linux has released an exiting process's files since 4.3, which the trial tests.
