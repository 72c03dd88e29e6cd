// Package supervisor runs a command only while a lease is held.
//
// Two processes cooperate. The wrapper, which holds the lease, calls Run. Run starts a guard
// in a new session, so that signals to the wrapper's process group do not reach it, and sends
// it deadlines. The guard, which calls RunGuard, starts the command and enforces the last
// deadline that it received. Both are subreapers, so every descendant of the command stays a
// descendant of both, whatever its session or process group.
//
// Guarantees, without privileges:
//   - The command and all its descendants receive SIGKILL before the lease's deadline if the
//     lease is not renewed, if either process is killed, or if one or both are stopped.
//   - If both are killed at once, the kernel kills the command's process group and, where a
//     seccomp filter can report them to the guard, all groups that descendants have created.
//   - No descendant can change to a user that the two processes cannot signal.
//   - Run returns only after the command and all its descendants have exited.
//
// The caller of Run must have no other child processes, because Run may kill them, and must
// not release the lease before Run returns.
package supervisor
