// Package liveness is an owner's side of fast failover (docs/design/failover.md). Tracker keeps the liveness lease, and
// decides what the owner's requests cover. Coverage is what a cell's members have acknowledged for one group, and
// Validity is the result: how long a term may be used. The package knows no volumes, and has no goroutines or clock.
//
// Guarantee: a Validity's deadline never decreases, and no acceptor expires the term's records early before it,
// unless a clock has broken the bound on drift.
//
// Caller's duties: use one goroutine for everything but Validity.GetDeadline and Tracker.GetLease, and pass
// instants that were read after the datagram had arrived.
package liveness
