// Package acceptor is the acceptor's engine: it applies package paxoslease to datagrams, for
// any number of volumes, in memory. It has no I/O, goroutines or clock of its own; an event
// loop or the simulator drives it through transport.Handler, from one goroutine.
//
// Caller's duties: hold the acceptor's address exclusively before calling New (C5), use a new
// random incarnation for each Engine, pass CLOCK_MONOTONIC_RAW as now, and let Configure's
// canVote allow only cells of a map that enrols the acceptor (M2).
package acceptor
