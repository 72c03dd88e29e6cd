# Stopping a wrapped command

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
| A guard process in its own session; guard and wrapper are subreapers | Chosen. It is incomplete only if the guard is killed while the wrapper is dead or stopped. |

## Kernel triggers

The first idea for a stopped guard was a POSIX timer that sends it SIGKILL. That is worse than none: a guard that is
merely slow dies in the middle of its work, and descendants in other sessions survive for good. The timer sends
SIGCONT instead, which resumes the guard, and on `CLOCK_BOOTTIME` it also ends the guard's sleep after a suspend.

For a killed guard, the command inherits a pipe whose I/O signal is SIGKILL for its process group. The guard holds
the only write end.

Each mechanism was removed in turn:

| Removed | Tests that failed |
| --- | --- |
| Subreaper | All six faults of `TestDescendantsExitBeforeDeadline` |
| SIGCONT timer | The two in which the guard is stopped |
| Pipe | `TestProcessGroupExitsWhenGuardAndWrapperAreKilled` |

## Timing

SIGKILL precedes the deadline by an eighth of the lease duration, which covers 10% of clock slew and leaves time
to exit. SIGTERM precedes it by another eighth. A fixed margin would not suit both 500 ms and 10 s leases. The
wrapper takes the longest time left that it has seen as the lease duration, so a 1 s first grant gets a small margin.

The first version gave writes to the guard a 5 ms timeout, so that a stopped guard could not block the wrapper.
On a busy machine that could drop a signal. The SIGCONT timer makes the timeout unnecessary, and it was removed.
