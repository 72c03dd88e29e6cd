# Bug 87: descendants in user and PID namespaces outlived the lease

**Found by** an independent tester (a model).

**Symptom.** In a user namespace, a command that had changed its user survived the death of wrapper and guard. An orphan in another PID namespace survived SIGTERM or a partition.

**Cause.** The kernel delivers a pipe's signal to another user only for the host's root. The orphan became a child of its namespace's init process, so the guard neither found nor awaited it.

**Fix.** Where the command can change its user and the wrapper is not the host's root, the guard traces it with `PTRACE_O_EXITKILL`. The guard signals and awaits
all known groups and traced threads, whoever their parent is. If the guard was killed, such an orphan has SIGKILL before the release, but is not awaited.

**Tests.** `TestKernelKillsOtherUserInUserNamespace` and `TestOrphanInOtherPIDNamespaceExitsBeforeWrapper`.

**Cost.** That of tracing; see [bug 64](bug-64-run-descendant-survives.md).
