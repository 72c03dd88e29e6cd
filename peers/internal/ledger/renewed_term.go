package ledger

import (
	"sync/atomic"
	"time"
)

// driftFactor is the ratio of the fastest to the slowest clock rate that volease tolerates.
const driftFactor = 1.01 / 0.99

// RenewedTerm is the holder's side of a peer's lease. It follows volease's rules, so that
// both give the same guarantee: the duration counts from the request's send time, less the
// drift margin, and a term that has passed its deadline is over.
type RenewedTerm struct{ deadline atomic.Int64 }

// Extend records that a request for duration, sent at sentAt, was granted. Only one
// goroutine at a time may call it.
func (t *RenewedTerm) Extend(sentAt, duration time.Duration) {
	if deadline := t.GetDeadline(); deadline == 0 || Now() < deadline {
		t.deadline.Store(int64(sentAt) + int64(float64(duration)/driftFactor))
	}
}

// GetDeadline implements Term. It is 0 before the first Extend.
func (t *RenewedTerm) GetDeadline() time.Duration { return time.Duration(t.deadline.Load()) }
