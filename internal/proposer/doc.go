// Package proposer is a storage server's engine: it acquires, renews and releases leases,
// waits as a standby, answers for the leases it holds, and looks up holders. With a read-only
// credential it is a lookup client. It has no I/O, goroutines or clock of its own; an event
// loop or the simulator drives it through transport.Handler, from one goroutine.
//
// Caller's duties: use a new random incarnation for each Engine, pass the holder clock as now,
// call Advance after every batch of other calls, and check Claim.IsValid before acting as
// primary. Listeners run inside the engine's methods; they must not block or call the engine.
package proposer
