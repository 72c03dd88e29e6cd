// Package volease keeps at most one primary per block volume. A storage server opens one Client,
// acquires the lease of each volume for which it may be primary, and checks Lease.IsValid before
// it acknowledges a write. Renewal is automatic. Replicas and VMs find the primary with
// Client.Lookup and Client.Watch.
//
// # Guarantees
//
// While every clock rate is within 1% of real time, no two processes hold a volume's lease at the
// same instant, whatever crashes, pauses or partitions occur. A lookup names a server that held the
// lease during the call, or returns ErrUnknown. docs/design/guarantees.md has the full list.
//
// # Caller's duties
//
//   - Generate a volume's ID once and store it with the volume. Two IDs are two leases.
//   - If each server has its own copy of the data, use package replica or WithReplica. A plain
//     Acquire also makes a copy primary that has missed writes.
//   - Stop acting as primary before calling Release or Transfer.
//   - A process can pause between IsValid and the write, and a write can arrive late. Fence writes
//     by Lease.Token and, within a term, by session, as replica.Fence does.
//
// All methods are safe for concurrent use unless their documentation says otherwise. Concurrent
// calls are batched into shared datagrams.
package volease
