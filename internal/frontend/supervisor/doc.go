// Package supervisor runs a command only while a lease is held.
//
// Two processes cooperate. The wrapper, which holds the lease, calls Run. Run starts a guard
// in a new session, so that signals to the wrapper's process group do not reach it, and shares
// deadlines with it. The guard, which calls RunGuard, starts the command and enforces the latest
// deadline. Both are subreapers.
//
// Safety does not depend on either process executing an instruction. A kernel timer kills a guard
// that is late, and the guard's exit makes the kernel kill what the guard contains: process groups,
// which a seccomp filter reports, and traced threads. A thread is traced wherever the signal to its
// group could fail: in another PID or user namespace, or without the filter. PrepareHost tests both.
//
// Guarantees, without privileges:
//   - The command and all its descendants receive SIGKILL before the lease's deadline if the
//     lease is not renewed, or if one or both processes are killed, stopped or blocked.
//   - PrepareHost refuses a host, and the guard a system call, that would break this, unless HostOptions.AllowsUncontained is set.
//   - No descendant can change to a user that the two processes cannot signal.
//   - Run returns only after the command and all its descendants have exited, or when it can no longer start.
//
// Run reaps all children of its caller, which must not release the lease before Run returns.
//
// # Faults
//
//   - If the wrapper cannot renew or is stopped, the guard sends SIGTERM when a quarter of the lease duration is
//     left, and SIGKILL when an eighth is left.
//   - If the wrapper is killed, the guard sends SIGTERM at once and SIGKILL within 1 s. The lease expires.
//   - If the guard is killed, the wrapper kills the command, releases the lease and exits with 1. If the wrapper is
//     dead or stopped too, the kernel kills the command.
//   - Before the deadline, a kernel timer resumes a stopped guard, and kills one that is blocked or starved.
//   - If the guard has not started the command after 10 s plus the lease duration, the wrapper kills it, releases
//     the lease and exits with 1.
//
// The guard runs with SCHED_RR if it may. If it cannot exceed the wrapper's real-time priority, the command's is
// lowered by 1. It closes its copies of inherited files on network and FUSE file systems, which could block its exit.
//
// # Signals and health checks
//
// The command inherits the environment and the open descriptors, and has no controlling terminal. When it exits, its
// remaining descendants get SIGTERM, and SIGKILL 1 s later.
//
// SIGTERM and SIGINT go to the command's process group. SIGHUP, SIGQUIT, SIGUSR1, SIGUSR2 and SIGWINCH go to the
// command. A standby exits on SIGTERM, SIGINT and SIGQUIT. Of the signals that the wrapper's parent ignores, only
// SIGHUP, SIGTSTP, SIGTTIN and SIGTTOU stay ignored in the command; `env --ignore-signal` adds others.
//
// A service manager may signal the command directly, so the guard waits 50 ms to see whether it gets SIGTERM too. If
// that comes with SIGCONT, as under systemd, it forwards nothing. Otherwise it delays the forwarded SIGTERM by half
// of the stop timeout.
//
// A second guard process starts the health checks, one at a time, so a blocked check delays no renewal. If that
// process is killed, all later checks fail. A check inherits the wrapper's descriptors above 2, so it cannot finish
// while one of them is on a stalled file system.
//
// # Side effects of containment
//
// The seccomp filter holds each setsid, setpgid and clone3, and each call that enters a PID or user namespace. A held
// call fails with EINTR if a handler without SA_RESTART runs at that instant, and with EPERM if the guard has no
// descriptors left. clone3 fails with ENOSYS if the guard may not read the caller's memory, and glibc then uses clone.
//
// All processes are traced if there is no filter, or if the command can change its user while the wrapper is not the
// host's root. Otherwise only those that enter a PID or user namespace are, and that call fails with EPERM if the
// guard cannot trace its caller. Debuggers cannot attach to a traced process. Each of its signals, forks and new
// threads waits for the guard, and an ignored signal can make epoll_wait fail with EINTR.
//
// # Host requirements
//
// The kernel needs CONFIG_PROC_CHILDREN. /proc must belong to the wrapper's PID namespace, and its children must be in
// its time namespace. An inherited seccomp filter must not kill the caller of fstatfs or dup3, and must allow
// memfd_create unless /dev/shm, /run or $TMPDIR is a writable tmpfs.
package supervisor
