# Bug 64: a descendant survived the death of guard and wrapper

**Found by** the developers, who had documented it as a limit.

**Symptom.** A descendant outside the command's process group survived always without the seccomp filter, as in most containers. With the filter, one survived
in 2 of 200 kills during a storm of `fork` and `setsid`.

**Cause.** The guard installed no filter under an inherited one, which might kill it for the attempt. At its exit each group got one signal, and a process could move between two groups meanwhile.
In one run most of a group missed its signal; we infer that its delivery is not atomic with `setsid` on that kernel.

**Fix.** A trial in separate processes proves a mechanism at each start, so the filter is also used in containers. Without it, the guard traces all descendants with
`PTRACE_O_EXITKILL`. Each group gets a second signal after all first ones. The command executes only after its group is registered. None survived 2,000 kills in the same storm.

A cgroup kills nothing unless a live process asks for it. A PID namespace changes the command's process IDs and `/proc`, needs privileges that containers lack, and forbids `nsenter --pid`.

**Still open** where both `seccomp` and `ptrace` are denied or disabled: we know of no other unprivileged way to make the kernel kill a process that has left its group. The guard logs a warning, and
still handles a partition and the death of one process. Refusing would stop every command on such a host, including those that create no group.
The same holds for a descendant that [enters a PID or user namespace](bug-147-run-namespace-evades-kill-pipe.md) and cannot be traced.

**Tests.** `TestKernelKillsDaemonWhenGuardIsKilled` and `TestKillPipeKeepsWriterAboveReaders`. `TestCommandRunsWithoutSeccompAndPtrace` and `TestInitOfPIDNamespaceWithoutPtrace` mark the open parts.

**Cost.** `volease run -- true` takes 98 ms instead of 45 ms (medians of 15 alternating runs on a busy machine), and each takeover pays the difference. Root without `CAP_SYS_ADMIN` now gets `no_new_privs`.
A traced command cannot be debugged, and is slower (medians of three alternating runs in Python):

| Operation | Filter | Tracing |
| --- | --- | --- |
| Signal | 5 µs | 255 µs |
| New thread | 160 µs | 570 µs |
| New program | 1.5 ms | 2.9 ms |
