package paxoslease

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
)

// Stamp is a value of one acceptor incarnation's clock. A reply carries a reading; a request
// carries a lower bound for its send time, so that expires_at = Clock + D (R8).
type Stamp struct {
	Incarnation uint64
	Clock       clock.Instant
}

// Sample is a proposer's best knowledge of one acceptor's clock (R8). P1 does not depend on it.
type Sample struct {
	stamp        Stamp
	receivedAt   clock.Instant
	latestSentAt clock.Instant
}

// Observe takes the stamp of a reply, received at now, to a request sent at sentAt. A late
// reply from an earlier incarnation is ignored.
func (s *Sample) Observe(stamp Stamp, sentAt, now clock.Instant) {
	isLatest := sentAt >= s.latestSentAt
	if stamp.Incarnation != s.stamp.Incarnation {
		if !isLatest {
			return
		}
		s.stamp, s.receivedAt = stamp, now
	}
	s.latestSentAt = max(s.latestSentAt, sentAt)
	// The acceptor cannot read a value below the lower bound for the request's send time,
	// unless the local clock jumped. Keeping that sample would weaken R8 for good.
	isDisproved := isLatest && sentAt >= s.receivedAt && s.Estimate(sentAt).Clock > stamp.Clock
	if isDisproved || stamp.Clock > s.Estimate(now).Clock {
		s.stamp, s.receivedAt = stamp, now
	}
}

// Estimate returns the stamp for a request sent at now.
func (s *Sample) Estimate(now clock.Instant) Stamp {
	return Stamp{s.stamp.Incarnation, s.stamp.Clock.Add(DivideByDrift(now.Sub(s.receivedAt)))}
}

// ComputeAllowance returns how far the stamp for now is behind the acceptor's clock if both clocks have
// the same rate. The acceptor holds a request for that much less than its duration.
func (s *Sample) ComputeAllowance(now clock.Instant) time.Duration {
	age := now.Sub(s.receivedAt)
	return age - DivideByDrift(age)
}
