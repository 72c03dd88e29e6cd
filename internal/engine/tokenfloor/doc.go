// Package tokenfloor keeps fencing tokens rising across restarts and changes of cells. It has no
// sockets, goroutines or clock reads, so the acceptor process and the simulator run the same code.
//
// A [Keeper] wraps the acceptor engine. It raises the engine's floor to its peers' highest counters
// and to the median of their and its own wall clocks in microseconds:
//   - before the first vote in a cell, which is at the end of the restart wait at the earliest;
//   - before the first vote in a configuration that no longer needs the previous members.
//
// Peers are asked ahead of both: during the restart wait, and for as long as a cell is joint. Only a
// cell that becomes votable without either warning waits for answers, for at most 2% of a lease.
//
// A counter far ahead of the clocks is the floor of its volume only. A peer sends those in pages, and a cell also
// waits for the first read of each peer, for at most 20% of a lease.
package tokenfloor
