package liveness

import (
	"sync/atomic"

	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// Lease is a liveness lease from the end of one lapse to the start of the next. All terms of the owner share it.
type Lease struct {
	// epoch counts the leases of the Tracker. The first has 0, and is never valid.
	epoch uint64
	// lastLapse is the latest instant without a liveness lease that may have been reported (F2, F15).
	lastLapse clock.Instant
	deadline  atomic.Int64
}

// GetEpoch returns the number of the lease, or 0 if l is nil.
func (l *Lease) GetEpoch() uint64 {
	if l == nil {
		return 0
	}
	return l.epoch
}

// GetDeadline returns when the lease ends unless a beacon renews it, or 0 if l is nil. It is safe for concurrent use.
func (l *Lease) GetDeadline() clock.Instant {
	if l == nil {
		return 0
	}
	return clock.Instant(l.deadline.Load())
}

// Validity is the result of F6 for a set of terms. The zero value is never valid.
type Validity struct {
	// FixedUntil is the instant until which the terms are valid whatever happens to the liveness lease.
	FixedUntil clock.Instant
	// Limit is the instant until which they are valid while Lease lasts. Lease is nil if Limit is 0.
	Limit clock.Instant
	Lease *Lease
}

// GetDeadline returns the instant at which a suspension begins unless further replies arrive.
func (v *Validity) GetDeadline() clock.Instant {
	return max(v.FixedUntil, min(v.Limit, v.Lease.GetDeadline()))
}

// Merge returns the union of two validities of the same term.
func (v Validity) Merge(other Validity) Validity {
	if v.Lease.GetEpoch() < other.Lease.GetEpoch() {
		v, other = other, v
	}
	if v.Lease == other.Lease {
		v.Limit = max(v.Limit, other.Limit)
	} else {
		other.FixedUntil = other.GetDeadline() // The older lease has ended, so its deadline is final.
	}
	v.FixedUntil = max(v.FixedUntil, other.FixedUntil)
	return v
}
