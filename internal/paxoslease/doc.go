// Package paxoslease holds the per-volume state machines of the lease protocol: Record
// and Gate for an acceptor, Term and Sample for a proposer. They are plain values with no
// sockets, goroutines, clock reads or randomness: a message and the current instant go in,
// a verdict comes out. docs/protocol.md states rules R1 to R9 and the safety argument.
//
// Guarantee: while every clock rate is within 1% of real time, no two owners' Terms for one
// volume are in PhaseHolding, before their deadlines, at the same real instant.
//
// Caller's duties: pass every vote through Gate before Record; read the clock after a
// message arrives and before a request is sent; give a Term only replies to its own ballot,
// each with the send time of the transmission that it answers; never reuse a counter; and
// end a Term before releasing its ballot.
package paxoslease
