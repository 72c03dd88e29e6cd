// Package monitor grants liveness leases to owners, and reports their lapses to the members of all cells (F3, F9, F11,
// F13 and F14 in docs/design/failover.md). It runs inside every acceptor, needs no session, answers during the restart wait,
// and has no I/O, goroutines or clock.
//
// Guarantees:
//   - A report (owner, t) is true: that owner has no liveness lease at some instant from t on, on its own clock, and
//     counts that lapse before it uses the reply to any later beacon.
//   - No owner is reported while one of its beacons waits in this node's receive queue.
//   - A report is retransmitted to each member until that acknowledges it, or the owner recovers,
//     deregisters or is forgotten.
//
// It assumes that clock rates are within 1%, and that an owner uses one monitor at a time (F1). No timeout of an owner may
// end before an earlier one (F14).
//
// Caller's duties: call Configure first, pass every opened datagram of wire.LayerLiveness to Receive, and call Advance
// after any other call and at the instant that it returns.
package monitor
