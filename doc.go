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
// # Limits
//
// A client claims or watches at most 16,777,216 volumes, with at most 64 concurrent calls of
// Acquire and 1,024 watchers for each. Past these limits, calls return [ErrLimit]. Past 262,144
// unanswered lookups, further ones are unknown at once. LookupAsync waits for at most an hour.
//
// A client keeps running in a process with many more runnable goroutines than processors. If
// those also allocate, a garbage collection can delay it by a few rounds of the run queue, of
// about 20 ms per goroutine and processor. Keep the lease duration and Config.FailoverTimeout
// well above that, or bound the number of such goroutines.
//
// # Order of the candidates
//
// Lower ranks go first, and equal ranks in order of arrival. After an expiry, a standby goes
// before the last holder, whatever their ranks. A client that releases a lease and acquires it
// again leaves it to the others for 0.9 s, if another server has asked for it or its own rank is
// above 0. A sole copy goes before a stale copy.
//
// # Concurrency
//
// All methods are safe for concurrent use unless their documentation says otherwise. Concurrent
// calls are batched into shared datagrams.
package volease
