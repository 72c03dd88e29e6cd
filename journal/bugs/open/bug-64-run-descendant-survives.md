# Bug 64: a descendant survived the death of guard and wrapper

**Found by** the developers, who had documented it as a limit.

**Symptom.** A descendant outside the command's process group survived always without the seccomp filter, as in most containers. With the filter, one survived
in 2 of 200 kills during a storm of `fork` and `setsid`.

**Cause.** The guard installed no filter under an inherited one, which might kill it for the attempt. At its exit each group got one signal, and a process could move between two groups meanwhile.
In one run most of a group missed its signal; we infer that its delivery is not atomic with `setsid` on that kernel.

**Fix.** A trial in separate processes proves a mechanism at each start, so the filter is also used in containers. Without it, the guard traces all descendants with
`PTRACE_O_EXITKILL`. Each group gets a second signal after all first ones. The command executes only after its group is registered. None survived 2,000 kills in the same storm.

A cgroup kills nothing unless a live process asks for it. A PID namespace changes the command's process IDs and `/proc`, needs privileges that containers lack, and forbids `nsenter --pid`.

Where both `seccomp` and `ptrace` are denied or disabled, the guard scans its descendants every 100 ms and registers their groups. There, and once a descendant that cannot
be traced [enters a PID or user namespace](../fixed/bug-147-run-namespace-evades-kill-pipe.md), the guard's exit also sends SIGCONT to the wrapper, which kills the rest even if it was stopped.

**Still open** on such hosts if both processes are killed or blocked: for a group that is younger than the last scan, and for the descendant in the namespace. We know of no other
unprivileged way to make the kernel kill them. The guard logs a warning. Refusing would stop every command on such a host, including those that create no group.

**Tests.** `TestKernelKillsDaemonWhenGuardIsKilled`, `TestKillPipeKeepsWriterAboveReaders`, `TestKernelKillsScannedGroup`, `TestStoppedWrapperKillsUnscannedGroup` and `TestInitOfPIDNamespaceWithoutPtrace`.
`TestUnscannedGroupAfterDeathOfGuardAndWrapper` and `TestUntracedInitAfterDeathOfGuardAndWrapper` mark the open parts.

**Cost.** `volease run -- true` takes 98 ms instead of 45 ms (medians of 15 alternating runs on a busy machine); [a standby pays](bug-164-run-start-needs-more-resources.md) most of that in advance. The scan sleeps 20 times as long as it runs. Root without `CAP_SYS_ADMIN` now gets `no_new_privs`.
A traced command cannot be debugged, and is slower (medians of three alternating runs in Python):

| Operation | Filter | Tracing |
| --- | --- | --- |
| Signal | 5 µs | 255 µs |
| New thread | 160 µs | 570 µs |
| New program | 1.5 ms | 2.9 ms |
