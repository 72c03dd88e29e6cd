# Stopping a wrapped command

[Bug 64](../bugs/fixed/bug-64-run-descendant-survives.md) and [bug 81](../bugs/fixed/bug-81-run-slow-process-walk.md) later reversed two decisions below: a timer now kills a late guard, and `ptrace` is the second mechanism.

## Problem

A command and all its descendants must be gone before the deadline. The wrapper itself may be killed or stopped,
descendants may call `setsid` or ignore SIGTERM, and the user may not be root.

## Options

Only the last was built. The others were rejected from their documented behaviour.

| Option | Shortcoming |
| --- | --- |
| Parent-death signal and a process group | It covers neither a stopped wrapper nor `setsid`. |
| A cgroup with `cgroup.kill` | It needs root or delegation, and a running process to write the file. |
| A PID namespace | The kernel would kill everything, but the command's PIDs differ from the host's, which breaks PID files. Without root it needs a user namespace, which some distributions restrict. |
| `ptrace` with `PTRACE_O_EXITKILL` | It excludes debuggers and `strace`, and stops the command at every signal. |
| A guard process in its own session; guard and wrapper are subreapers | Chosen. The kernel triggers below cover a guard that is killed while the wrapper is dead or stopped. |

## Kernel triggers

The first idea for a stopped guard was a POSIX timer that sends it SIGKILL. That is worse than none: a guard that is
merely slow dies in the middle of its work, and descendants in other sessions survive for good. The timer sends
SIGCONT instead, which resumes the guard, and on `CLOCK_BOOTTIME` it also ends the guard's sleep after a suspend.

For a killed guard, a pipe has SIGKILL for the command's process group as its I/O signal. At first the command inherited
the read end, and could close it. The guard now holds both ends with both armed, because the kernel closes them in no
fixed order and the first close signals the other end.

Each mechanism was removed in turn:

| Removed | Tests that failed |
| --- | --- |
| Subreaper | All six faults of `TestDescendantsExitBeforeDeadline` |
| SIGCONT timer | The two in which the guard is stopped |
| Pipe | `TestDescendantsExitWhenGuardAndWrapperAreKilled` |
| Seccomp filter | Its three cases with a new group or session |

## Descendants in other process groups

One pipe covers one group, so a descendant that called `setsid` survived the death of both processes.

| Option | Outcome |
| --- | --- |
| A PID namespace, a cgroup, `ptrace` | Rejected as above. Changed PIDs would also break commands that work today. |
| Refuse `setsid` with seccomp | Rejected on paper. It breaks those commands too. |
| Scan the descendants and arm a pipe per group | Rejected on paper. A group is uncovered until the next scan. |
| A seccomp listener that arms the pipe before the call continues | Chosen. PIDs stay, and it needs no privileges. |

| Three alternating runs, busy machine | `--no-seccomp` | Filter |
| --- | --- | --- |
| `getppid`, ns | 223, 243, 252 | 282, 290, 278 |
| `setpgid`, µs | 0.4, 0.4, 0.4 | 207, 193, 203 |

The guard's own fork calls `setpgid` under the filter, while the forking thread keeps its processor of the Go runtime. With
`GOMAXPROCS=1`, or during a garbage collection, the answering goroutine could not run. That one call carries a marker that the
filter lets pass, and its group is armed just after the fork.

## Timing

SIGKILL precedes the deadline by an eighth of the lease duration, which covers 10% of clock slew and leaves time
to exit. SIGTERM precedes it by another eighth. A fixed margin would not suit both 500 ms and 10 s leases. The
wrapper takes the longest time left that it has seen as the lease duration, so a 1 s first grant gets a small margin.

The first version gave writes to the guard a 5 ms timeout, so that a stopped guard could not block the wrapper.
On a busy machine that could drop a signal. The SIGCONT timer makes the timeout unnecessary, and it was removed.

## A command of another user

We assumed that root can signal every process. In a container with only `CAP_SETUID` and `CAP_SETGID`, a command that used `su`
kept writing after the takeover, and the EPERM from `kill` was discarded.

| Option | Outcome |
| --- | --- |
| Refuse to start with `CAP_SETUID` but no `CAP_KILL` | Rejected on paper. It breaks commands that never change their user. |
| Let the guard assume the target's user ID for each `kill` | Rejected on paper. It races with further changes, and lets that user signal the guard. |
| Drop `CAP_SETUID` and set `no_new_privs` in the thread that starts the command | Chosen. `su` fails at once, and the wrapper logs why. |

The check for `/proc/PID/task/PID/children` also passed with the `/proc` of another PID namespace, where it named an unrelated
process. It now goes through `/proc/self`.

## Health

A suspended command kept its lease indefinitely. The guard reads the main process's state, which needs no configuration. Counting
any suspended descendant was rejected on paper, because job control is legitimate. The user's check runs as a child of the wrapper:
as the guard's child it would count as a descendant of the command and delay the release.
