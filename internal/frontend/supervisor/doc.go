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
package supervisor
