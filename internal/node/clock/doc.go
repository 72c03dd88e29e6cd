// Package clock provides the local time sources of the lease path. It never reads the
// wall clock (P8).
//
// Go's own monotonic clock is CLOCK_MONOTONIC, which stops during suspend and which NTP
// may slew by far more than the 1% that the protocol tolerates. Each role therefore has a
// clock that errs only in its safe direction: an acceptor's clock must not run fast, and a
// holder's clock must not run slow.
//
// Callers must compare an Instant only with readings of the clock that produced it.
package clock
