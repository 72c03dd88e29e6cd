// Package proposer acquires, holds and releases a server's leases. Each volume is idle, waiting, proposing
// or holding, and each transition is one function. Package session renews the terms, and package channel
// decides when a request leaves; the proposer reads no congestion state. It has no I/O, goroutines or clock.
//
// Caller's duties: use one goroutine, a new random owner for each Proposer, and a clock that keeps running
// during suspend. Listeners must not block, or call the Proposer.
package proposer
