package relay

import (
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// clockSampleCount is the number of rounds whose samples a RemoteClock keeps.
const clockSampleCount = 4

// RemoteClock converts instants on a relay's clock to the local clock. The zero value has no samples.
type RemoteClock struct {
	relay wire.RelayRef
	// samples has the latest sample after the start of each recent round, beginning with roundStart.
	roundStart uint64
	samples    [clockSampleCount]clockSample
}

// clockSample tells that a datagram that left at sentAt on the local clock had arrived at remoteAt.
type clockSample struct{ sentAt, remoteAt clock.Instant }

// Observe takes the sample in the header of a KindSchedule. It returns false if it has seen a later one.
func (c *RemoteClock) Observe(message *wire.Message) bool {
	ref := message.Entry.Relay
	if message.SentAt <= c.samples[0].sentAt {
		return false
	}
	if !ref.IsSameRelay(c.relay) {
		clear(c.samples[:])
	} else if message.Entry.Value != c.roundStart {
		copy(c.samples[1:], c.samples[:])
	}
	c.relay = ref
	c.roundStart = message.Entry.Value
	c.samples[0] = clockSample{message.SentAt, message.Stamp.Clock}
	return true
}

// FindRoundStart returns a reading that the local clock had reached when the round of a KindReport began, or 0.
// Counting forwards from an earlier sample is wrong only if the local clock has stopped, and counting backwards
// from a later one only if the remote clock has. So it returns the earlier of the two.
func (c *RemoteClock) FindRoundStart(message *wire.Message) clock.Instant {
	if !c.relay.IsSameRelay(wire.RelayRef{Acceptor: wire.GetNodeID(message.Sender), Incarnation: message.Stamp.Incarnation}) {
		return 0
	}
	startedAt := wire.ConvertToInstant(message.Entry.Value)
	var forwards, backwards clock.Instant
	for _, sample := range c.samples {
		switch {
		case sample.sentAt == 0:
		case sample.remoteAt < startedAt:
			forwards = max(forwards, paxoslease.ComputeSupport(sample.sentAt, startedAt.Sub(sample.remoteAt)))
			backwards = max(backwards, sample.sentAt)
		default:
			backwards = max(backwards, sample.sentAt.Add(-paxoslease.MultiplyByDrift(sample.remoteAt.Sub(startedAt))))
		}
	}
	return min(forwards, backwards)
}
