// Package consensus chooses each version of the cluster map by single-decree Paxos among the acceptors, and decides
// which versions are safe. The rules M1 to M10 are in docs/design/membership.md.
//
// Guarantees:
//   - At most one map of each version is signed (M3).
//   - [Proposer.Commit] proposes only maps that pass [CheckTransition], whatever its caller's policy is.
//
// An acceptor passes one request or map at a time to its [State], and syncs a changed State before it
// replies. It never reuses a directory ID after it may have lost a write (M1).
//
// The package has no sockets, goroutines, clock reads or global randomness.
//
// Under M7, a cell whose majority is lost finishes its change once all its other old members, and a majority of the new set,
// have drained both the joint version and that of the statement. No rule can refuse the exact rollback of an isolated, retired
// majority: it looks like a power loss in an isolated pod, where P4 demands grants.
package consensus
