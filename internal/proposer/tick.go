package proposer

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/wire"
)

// The servers of a pod tick about every tickSlotDuration, but at minTickSlotCount or more instants per
// renewal interval. Leases that were renewed together also expire together, so their takeovers share datagrams.
const (
	tickSlotDuration = 100 * time.Millisecond
	minTickSlotCount = 3
)

// tickSchedule chooses a server's ticks, one per renewal interval. All periodic work happens on
// ticks, so that it shares datagrams and wake-ups.
//
// The servers of a pod round their ticks to slots on the clock of the same acceptor. The renewals of
// one slot then reach each acceptor together, and wake it once (journal/transport.md). Whatever that
// clock reads, two ticks are a renewal interval apart, give or take half a slot.
type tickSchedule struct {
	interval       time.Duration
	previous, next clock.Instant
	reference      wire.NodeID
	// referenceOffset is the clock of reference minus the local one.
	referenceOffset time.Duration
}

// start makes at the latest tick.
func (s *tickSchedule) start(at clock.Instant) { s.previous, s.next = at, at }

func (s *tickSchedule) adoptMap(clusterMap *placement.Map, location string) {
	if nearby := clusterMap.ListNearbyAcceptors(location); len(nearby) > 0 {
		s.reference = wire.NodeID(nearby[0])
	}
	if s.interval != clusterMap.Timing.RenewInterval {
		s.interval, s.next = clusterMap.Timing.RenewInterval, s.previous
	}
}

func (s *tickSchedule) getSlotDuration() time.Duration {
	return s.interval / max(s.interval/tickSlotDuration, minTickSlotCount)
}

// observeReply reads the reference clock from an acceptor's reply, unless its round trip makes the reading too inexact.
func (s *tickSchedule) observeReply(now clock.Instant, header *wire.Header) {
	roundTrip := now.Sub(header.SentAt)
	if wire.GetNodeID(header.Sender) == s.reference && roundTrip < s.getSlotDuration()/4 {
		s.referenceOffset = header.Stamp.Clock.Sub(header.SentAt.Add(roundTrip/2)) % s.getSlotDuration()
	}
}

// findNext returns the first tick after the given instant, which must not be in the future, or the
// latest tick if the instant precedes it. A tick does not move once it has been returned.
func (s *tickSchedule) findNext(after clock.Instant) clock.Instant {
	for after >= s.next {
		s.previous = s.next.Add(after.Sub(s.next).Truncate(s.interval))
		onReference := time.Duration(s.previous) + s.interval + s.referenceOffset
		s.next = clock.Instant(onReference.Round(s.getSlotDuration()) - s.referenceOffset)
	}
	if after < s.previous {
		return s.previous
	}
	return s.next
}

// findLastWithin returns the last tick that is at most delay after now. If that is not the next
// one, it is an estimate.
func (s *tickSchedule) findLastWithin(now clock.Instant, delay time.Duration) clock.Instant {
	next := s.findNext(now)
	return next.Add(now.Add(delay+s.interval).Sub(next).Truncate(s.interval) - s.interval)
}
