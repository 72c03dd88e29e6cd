package session

import (
	"sync/atomic"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// coverage is the part of a group whose ballots are attached at the same members, and so have the same deadline.
type coverage struct {
	deadline atomic.Int64
	// hasInvalidTerm tells the group to check its terms before its next renewal.
	hasInvalidTerm atomic.Bool
	members        paxoslease.MemberSet
	ballotCount    int
}

// Deadline is the end of one term. Its exported methods are safe for concurrent use. The zero value is
// that of a term that has not begun.
type Deadline struct {
	// The deadline is the later of own and that of shared.
	own       atomic.Int64
	shared    atomic.Pointer[coverage]
	isInvalid atomic.Bool
}

// Get returns the last deadline that the term was given, or 0 before it has begun.
func (d *Deadline) Get() clock.Instant {
	for {
		shared := d.shared.Load()
		if shared == nil {
			return clock.Instant(d.own.Load())
		}
		// If the term has left the coverage meanwhile, the value may be from a renewal that excluded it.
		if deadline := shared.deadline.Load(); d.shared.Load() == shared {
			return clock.Instant(max(deadline, d.own.Load()))
		}
	}
}

// IsValid reports whether the holder may act as primary at now. Once it has returned false for a
// term that has begun it always does, even if an extension was being stored at that moment (R2).
func (d *Deadline) IsValid(now clock.Instant) bool {
	deadline := d.Get()
	if now >= deadline && deadline != 0 {
		d.Invalidate()
	}
	return now < deadline && !d.isInvalid.Load()
}

// Invalidate makes IsValid false for good.
func (d *Deadline) Invalidate() {
	d.isInvalid.Store(true)
	if shared := d.shared.Load(); shared != nil {
		shared.hasInvalidTerm.Store(true)
	}
}

// IsInvalidated reports whether Invalidate has been called.
func (d *Deadline) IsInvalidated() bool { return d.isInvalid.Load() }

// share makes the term follow shared, which may be nil. The deadline does not decrease (R2).
func (d *Deadline) share(shared *coverage) {
	d.own.Store(int64(d.Get()))
	d.shared.Store(shared)
	if d.isInvalid.Load() {
		d.Invalidate()
	}
}
