# Bug 177: the children of a blocked init process outlived the lease

**Found by** an independent tester (a model), in the unreleased fix of [bug 147](bug-147-run-namespace-evades-kill-pipe.md).

**Symptom.** Two primaries, if only tracing contained the command, it had a PID namespace with a worker in another process group, and a stalled file system blocked the
namespace's init process while the guard failed.

**Cause.** The guard did not trace the children of an init process, because they die with it. The kernel kills them only at the end of its exit, which never came.

**Fix.** An init process is traced like any other, with its descendants. With the filter, tracing still ends at an `execve` after which the kill pipe suffices.

**Test.** `TestChildrenOfInitAreTracedWithoutFilter`. Both faults were also run on real processes, with a stopped FUSE server and a frozen ext4.

**Cost.** Those children pay for [tracing](bug-64-run-descendant-survives.md): without the filter always, and with it from `fork` to `execve`.
