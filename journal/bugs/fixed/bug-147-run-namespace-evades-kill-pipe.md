# Bug 147: descendants that entered a namespace survived the guard

**Found by** an independent tester (a model), in the fix of [bug 87](bug-87-run-namespaces.md).

**Symptom.** Two primaries after the death of guard and wrapper, if the command ran `unshare --pid --fork`, or if a normal user's command joined a user namespace and changed its user there.

**Cause.** The kernel discards a pipe's SIGKILL for the init process of a PID namespace, and for another user. The guard chose between pipe and tracing once, from its own privileges.

**Fix.** A descendant is traced whenever the pipe may not reach it. The filter holds each `clone`, `clone3`, `unshare` and `setns` that enters a PID or user namespace until the guard
traces the caller. Tracing ends at an `execve` after which the pipe suffices. Tracing every command would be simpler,
but would break debuggers and LeakSanitizer in all of them.

**Still open**, as part of [bug 64](bug-64-run-descendant-survives.md), if the caller cannot be traced. The guard logs a warning and allows the call, which worked in the release.

**Tests.** `TestKernelKillsInitOfPIDNamespace`, `TestKernelKillsOtherUserInJoinedNamespace` and `TestOnlyEvasiveProcessesAreTraced`.

**Cost.** A debugger cannot attach to a traced process without `--no-ptrace`. A second trial makes the start take 54 ms instead of 42 ms (medians of 15 alternating runs). A filter cannot read the flags of `clone3`, so each new thread of a
program with glibc 2.34 or later waits for the guard, also while that is stopped: 173 µs instead of 87 µs (medians of three alternating runs).
