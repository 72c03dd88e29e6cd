// Package channel decides when a node sends (N1 to N9 in docs/design/timing.md). A caller marks a handle as
// pending for a peer in a SendQueue. When the window admits a datagram, the send queue's Encoder builds the entries
// from the caller's current state, and if the datagram is lost the handles become pending again.
//
// Guarantees: after a Mark, the Encoder is called for that handle until it appends nothing or a datagram
// with its entries is acknowledged, unless SendQueue.IsOptional applies. Delivery is unordered, and may be repeated. The datagrams
// in flight are bounded per node, and silence never increases them.
//
// The package sees only packets and times, and no protocol state. It has no I/O, goroutines or clock.
//
// Caller's duties: pass every reply to ObserveReply before handling its entries, answer every request or
// pass it to ObservePush, and call Advance after any other call and at the instant that it returns.
package channel
