package paxoslease

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// Stamp is a value of one acceptor incarnation's clock. A reply carries a reading; a request
// carries a lower bound for its send time, so that expires_at = Clock + D (R8).
type Stamp struct {
	Incarnation uint64
	Clock       clock.Instant
}

// Sample is a proposer's best knowledge of one acceptor's clock (R8). Its estimates are lower bounds.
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
		s.replace(stamp, now)
	}
	s.latestSentAt = max(s.latestSentAt, sentAt)
	// The acceptor cannot read a value below the lower bound for the request's send time,
	// unless the local clock jumped. Keeping that sample would weaken R8 for good.
	isDisproved := isLatest && sentAt >= s.receivedAt && s.Estimate(sentAt).Clock > stamp.Clock
	if isDisproved {
		s.replace(stamp, now)
	}
	s.Improve(stamp, now)
}

// Improve takes a stamp that was received at now, if it gives a later estimate for the current incarnation.
func (s *Sample) Improve(stamp Stamp, now clock.Instant) {
	if stamp.Incarnation == s.stamp.Incarnation && stamp.Clock > s.Estimate(now).Clock {
		s.replace(stamp, now)
	}
}

func (s *Sample) replace(stamp Stamp, now clock.Instant) {
	s.stamp = stamp
	s.receivedAt = now
}

// Estimate returns the stamp for a request sent at now.
func (s *Sample) Estimate(now clock.Instant) Stamp {
	return Stamp{s.stamp.Incarnation, s.stamp.Clock.Add(DivideByDrift(now.Sub(s.receivedAt)))}
}

// EstimateWithMinAge is Estimate with the allowance for drift of a sample that is at least minAge old.
func (s *Sample) EstimateWithMinAge(now clock.Instant, minAge time.Duration) Stamp {
	stamp := s.Estimate(now)
	missingAge := max(0, minAge-now.Sub(s.receivedAt))
	stamp.Clock = max(0, stamp.Clock.Add(DivideByDrift(missingAge)-missingAge))
	return stamp
}
