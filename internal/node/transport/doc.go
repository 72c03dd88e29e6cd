// Package transport runs a single-threaded node (a Handler) on three UDP sockets, one per
// traffic class. It is specific to Linux.
//
// Guarantees:
//   - Datagrams are handled in strict class priority, and round-robin across the senders
//     of a class. Each class has its own kernel buffer and its own bounded queue.
//   - A renewal-class datagram that arrived before an acquisition-class datagram is
//     handled before it.
//   - At most MaxBatchSize datagrams and maxTasksPerIteration tasks of each class are
//     handled between two calls of Handler.Advance, so load cannot postpone a timer.
//   - The loop has no periodic tick: it sleeps until a datagram, a task or a deadline.
//     Only while CPU-bound goroutines starve it do workers poll for it, one at a time.
//   - Only Config.BatchWindow lets a sleeping loop leave a datagram unread.
//   - The lookups that have waited in their socket through a long stall have Datagram.IsStale.
//   - A reply leaves from the local address at which its request arrived.
//   - Every dropped datagram is counted in Stats.
//
// The caller authenticates datagrams, tolerates their loss, duplication and reordering, and
// never blocks in a Handler method or a task.
//
// Admission has no I/O, so the simulator applies the same queueing policy as Loop.
package transport
