// Package paxoslease holds the state machines of the lease protocol: Record, GroupRecord and Gate
// for an acceptor, GroupSupport and Sample for a server. They are plain values with no sockets,
// goroutines, clock reads or randomness: a message and the current instant go in, a verdict comes
// out. docs/design/protocol.md states the rules and the safety argument.
//
// Guarantee: while every clock rate is within 1% of real time, no two owners' ballots for one
// volume have the support of a majority at the same real instant.
//
// Caller's duties: pass every vote through Gate before Record; read the clock after a message
// arrives and before a request is sent; count each reply from the send time of the transmission
// that it answers; never reuse a counter; and end a term before releasing its ballot.
package paxoslease
