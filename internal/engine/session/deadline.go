package session

import (
	"sync/atomic"

	"github.com/jinhae-cloud/volease/internal/engine/liveness"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// attachment is the part of a group whose ballots are attached at the same members, and so have the same deadline.
type attachment struct {
	deadline atomic.Int64
	// validity is nil unless the owner has a failover timeout.
	validity atomic.Pointer[liveness.Validity]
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
	shared    atomic.Pointer[attachment]
	isInvalid atomic.Bool
	// ownValidity is to the validity of shared as own is to its deadline. It is nil without a failover timeout.
	ownValidity atomic.Pointer[liveness.Validity]
}

// Get returns the last deadline that the term was given, or 0 before it has begun.
func (d *Deadline) Get() clock.Instant {
	for {
		shared := d.shared.Load()
		if shared == nil {
			return clock.Instant(d.own.Load())
		}
		// If the term has left the attachment meanwhile, the value may be from a renewal that excluded it.
		if deadline := shared.deadline.Load(); d.shared.Load() == shared {
			return clock.Instant(max(deadline, d.own.Load()))
		}
	}
}

// GetValidity returns the result of F6 for the term. Without a failover timeout, it is fixed until Get.
func (d *Deadline) GetValidity() liveness.Validity {
	if deadline := d.Get(); d.ownValidity.Load() == nil {
		return liveness.Validity{FixedUntil: deadline}
	}
	shared, own := d.loadValidities()
	return shared.Merge(*own)
}

// GetValidUntil returns the instant at which the term ends or is suspended, unless further replies arrive.
func (d *Deadline) GetValidUntil() clock.Instant {
	// A term that begins between the two reads must not show its deadline without the limit of F6.
	if deadline := d.Get(); d.ownValidity.Load() == nil {
		return deadline
	}
	shared, own := d.loadValidities()
	return max(shared.GetDeadline(), own.GetDeadline())
}

func (d *Deadline) loadValidities() (shared, own *liveness.Validity) {
	for {
		a := d.shared.Load()
		if a == nil {
			own = d.ownValidity.Load()
			return own, own
		}
		if shared = a.validity.Load(); d.shared.Load() == a {
			return shared, d.ownValidity.Load()
		}
	}
}

// IsValid reports whether the holder may act as primary at now: the term has not ended, and is not suspended (F6).
func (d *Deadline) IsValid(now clock.Instant) bool {
	return d.IsHeld(now) && (d.ownValidity.Load() == nil || now < d.GetValidUntil())
}

// IsHeld reports whether the term has begun and not ended at now. Once it has returned false for a
// term that has begun it always does, even if an extension was being stored at that moment (R2).
func (d *Deadline) IsHeld(now clock.Instant) bool {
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
func (d *Deadline) share(shared *attachment) {
	d.own.Store(int64(d.Get()))
	if d.ownValidity.Load() != nil {
		d.ownValidity.Store(mergeValidities(d.loadValidities()))
	} else if shared != nil {
		d.ownValidity.Store(shared.validity.Load())
	}
	d.shared.Store(shared)
	if d.isInvalid.Load() {
		d.Invalidate()
	}
}

// mergeValidities allocates only if neither argument includes the other.
func mergeValidities(first, second *liveness.Validity) *liveness.Validity {
	switch merged := first.Merge(*second); merged {
	case *first:
		return first
	case *second:
		return second
	default:
		return new(merged)
	}
}
