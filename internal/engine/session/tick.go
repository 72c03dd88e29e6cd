package session

import (
	"hash/crc32"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

const (
	// A rack's servers tick at slotsPerRack instants per renewal interval. Leases that were renewed together
	// also expire together, so their takeovers share datagrams. Fewer slots make each burst too large.
	slotsPerRack = 10
	// The racks of a pod use phaseCount interleaved sets of slots, which bounds the burst at an acceptor.
	phaseCount = 3
)

// tickSchedule chooses a server's ticks, one per renewal interval. All periodic work happens on
// ticks, so that it shares datagrams and wake-ups.
//
// The servers of a pod round their ticks to slots on the clock of the same acceptor. Whatever that
// clock reads, two ticks are a renewal interval apart, give or take half a slot.
type tickSchedule struct {
	interval  time.Duration
	next      clock.Instant
	reference wire.NodeID
	// phase is the offset of the rack's slots. referenceOffset is the clock of reference minus the local one.
	phase, referenceOffset time.Duration
}

func (s *tickSchedule) adoptMap(now clock.Instant, clusterMap *placement.Map, location string) {
	if nearby := clusterMap.ListNearbyAcceptors(location); len(nearby) > 0 {
		s.reference = wire.NodeID(nearby[0])
	}
	s.interval = clusterMap.Timing.RenewInterval
	s.phase = s.getSlotDuration() * time.Duration(crc32.ChecksumIEEE([]byte(location))%phaseCount) / phaseCount
	if s.next > now {
		s.next = now.Add(s.next.Sub(now) % s.interval)
	}
}

func (s *tickSchedule) getSlotDuration() time.Duration { return s.interval / slotsPerRack }

// observeReply reads the reference clock from an acceptor's reply, unless its round trip makes the reading too inexact.
func (s *tickSchedule) observeReply(now clock.Instant, header *wire.Header) {
	const maxErrorShare = 16
	roundTrip := now.Sub(header.SentAt)
	if wire.GetNodeID(header.Sender) == s.reference && roundTrip < s.getSlotDuration()/maxErrorShare {
		s.referenceOffset = header.Stamp.Clock.Sub(header.SentAt.Add(roundTrip/2)) % s.getSlotDuration()
	}
}

// advance reports whether a tick is due, and if so moves on to the first one after now.
func (s *tickSchedule) advance(now clock.Instant) bool {
	isDue := now >= s.next
	for now >= s.next {
		offset := s.referenceOffset + s.phase
		onReference := time.Duration(s.next) + now.Sub(s.next).Truncate(s.interval) + s.interval + offset
		s.next = clock.Instant(onReference.Round(s.getSlotDuration()) - offset)
	}
	return isDue
}
