// Package lookup finds and watches the holders of volumes (R9 and R11; see docs/design/lookups.md). Client runs in
// servers and lookup clients, and Server in acceptors.
//
// Guarantees: an Answer names a server only if that held the lease at an instant between AskedAt and the
// delivery (P6), also if the caller's clock stops. A Watch gets an answer at least every 1.5 renewal intervals
// plus one second. A node's requests share one window (N4). Nothing here starts or delays an acquisition.
//
// The package has no I/O, goroutines or clock.
//
// Caller's duties: pass every opened datagram of wire.LayerLookup to Receive, call Advance after any other call
// and at the instant that it returns, and report every term's grant and end, or every new acceptance.
package lookup
