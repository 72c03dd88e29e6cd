# Bug 64: a descendant survived the death of guard and wrapper

**Found by** the developers, who had documented it as a limit.

**Symptom.** A descendant outside the command's process group survived always without the seccomp filter, as in most containers. With the filter, one survived
in 2 of 200 kills during a storm of `fork` and `setsid`.

**Cause.** The guard installed no filter under an inherited one, which might kill it for the attempt. At its exit each group got one signal, and a process could move between two groups meanwhile.
In one run most of a group missed its signal; we infer that its delivery is not atomic with `setsid` on that kernel.

**Fix.** A trial in separate processes proves a mechanism at each start, so the filter is also used in containers. Without it, the guard traces all descendants with
`PTRACE_O_EXITKILL`. Each group gets a second signal after all first ones. The command executes only after its group is registered. None survived 2,000 kills in the same storm.

A cgroup kills nothing unless a live process asks for it. A PID namespace changes the command's process IDs and `/proc`, needs privileges that containers lack, and forbids `nsenter --pid`.

**Hosts without a mechanism.** A first design scanned the descendants every 100 ms there, and made the guard's exit resume a stopped wrapper. It still left a young group, or an
untraced process [in a PID or user namespace](bug-147-run-namespace-evades-kill-pipe.md), running if both processes failed, and only logged a warning. Containment now fails closed: the wrapper
refuses such a host before it asks for the lease, and a namespace call that cannot be traced fails with `EPERM`. The scan and the resumption are deleted. `--allow-uncontained` overrides both
refusals, for storage that enforces tokens; the guard and the wrapper then still kill every descendant, as long as one of them runs.

**Tests.** `TestKernelKillsDaemonWhenGuardIsKilled`, `TestKillPipeKeepsWriterAboveReaders`, and those of `refusal_test.go`.

**Cost.** `volease run -- true` takes 98 ms instead of 45 ms (medians of 15 alternating runs on a busy machine); [a standby pays](../open/bug-164-run-start-needs-more-resources.md) most of that in advance. Root without `CAP_SYS_ADMIN` now gets `no_new_privs`.
A traced command cannot be debugged, and is slower (medians of three alternating runs in Python):

| Operation | Filter | Tracing |
| --- | --- | --- |
| Signal | 5 µs | 255 µs |
| New thread | 160 µs | 570 µs |
| New program | 1.5 ms | 2.9 ms |
