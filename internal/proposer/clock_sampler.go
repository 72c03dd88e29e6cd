package proposer

import (
	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/paxoslease"
	"github.com/jinhae-cloud/volease/internal/transport"
	"github.com/jinhae-cloud/volease/internal/wire"
)

// After a round without a recent clock sample, the next interval has up to maxSamplesPerRound of them.
const maxSamplesPerRound = 4

// clockSampler sends readings of this node's clock to the sender of a subscription's reports, which dates
// its next round by them (R11).
type clockSampler struct {
	receiver *peer
	class    transport.Class
	// dueAt is the latest send time at which a sample arrives before the next round.
	dueAt clock.Instant
	timer timer
}

// scheduleClockSamples follows the report in progress, whose round began after roundStart.
func (e *Engine) scheduleClockSamples(now clock.Instant, s *clockSampler, roundStart clock.Instant) {
	s.receiver, s.class, s.timer.task = e.acceptors[wire.GetNodeID(e.message.Sender)], e.message.Class, s
	stamp, interval := e.message.Stamp.Clock, e.durations.RenewInterval
	s.dueAt = paxoslease.ComputeSupport(roundStart, interval)
	switch {
	case s.receiver == nil || stamp == 0 || e.isVouchingTo(now, s.receiver):
		// A relay that sends no stamp does not accept KindClockSample, and a vouch carries a sample.
		e.timers.stop(&s.timer)
	case roundStart.Sub(stamp) > interval/2:
		s.scheduleRepeat(e, now)
	default:
		e.timers.set(&s.timer, s.dueAt)
	}
}

func (s *clockSampler) scheduleRepeat(e *Engine, now clock.Instant) {
	e.timers.set(&s.timer, min(s.dueAt, now.Add(e.durations.RenewInterval/maxSamplesPerRound)))
}

func (s *clockSampler) run(e *Engine, now clock.Instant) {
	e.send(now, s.receiver, s.class, &wire.Entry{Kind: wire.KindClockSample})
	if now < s.dueAt {
		s.scheduleRepeat(e, now)
	}
}
