package liveness

import (
	"math/rand/v2"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// maxIncidentCount is the number of incidents in quick succession that causes no hold-down. It allows for a dead
// monitor whose successor is in the same dead rack.
const maxIncidentCount = 3

// Saturation is the latest period with late beacons, without gaps of timing.LatenessPeriod. An owner has one for its
// own beacons, and a monitor one for those of most of its owners (F13).
type Saturation struct{ beganAt, seenAt clock.Instant }

// Observe records late beacons at now.
func (s *Saturation) Observe(now clock.Instant) {
	if !s.IsRecent(now) {
		s.beganAt = now
	}
	s.seenAt = now
}

// IsRecent reports whether the period continues at now.
func (s *Saturation) IsRecent(now clock.Instant) bool {
	return s.seenAt != 0 && now.Sub(s.seenAt) < timing.LatenessPeriod
}

// IsLasting reports whether the load of the beacons is to be shed.
func (s *Saturation) IsLasting(now clock.Instant) bool {
	return s.IsRecent(now) && s.seenAt.Sub(s.beganAt) >= timing.ShedDelay
}

// overloadDetector decides when a hold-down begins, and how long it lasts (F13). It is a leaky bucket of incidents:
// fallbacks, changes of the monitor, and late beacons.
type overloadDetector struct {
	random *rand.Rand
	// emptyAt is when the bucket has leaked all incidents.
	emptyAt clock.Instant
	// episodeEnd is until when further incidents are taken for symptoms of the last one.
	episodeEnd clock.Instant
	// backoff is the duration of the last hold-down before its jitter, which ended at heldDownUntil.
	backoff       time.Duration
	heldDownUntil clock.Instant
}

// isRecurring reports whether an incident at now would be a new one, while the bucket still has an earlier one.
func (d *overloadDetector) isRecurring(now clock.Instant) bool {
	return d.episodeEnd <= now && now < d.emptyAt
}

// recordIncident reports whether the bucket overflows. One incident suffices just after a hold-down.
func (d *overloadDetector) recordIncident(now clock.Instant) bool {
	if d.backoff != 0 && now < d.heldDownUntil.Add(timing.RejoinPeriod) {
		return true
	}
	if now < d.episodeEnd {
		return false
	}
	d.episodeEnd = now.Add(timing.IncidentDuration)
	d.emptyAt = max(d.emptyAt, now).Add(timing.OverloadWindow / maxIncidentCount)
	return d.emptyAt.Sub(now) > timing.OverloadWindow
}

// beginHoldDown sets heldDownUntil. The duration doubles, unless the owner has been stable for as long as the last one.
func (d *overloadDetector) beginHoldDown(now clock.Instant) {
	if now.Sub(d.heldDownUntil) > d.backoff+timing.OverloadWindow {
		d.backoff = 0
	}
	d.backoff = min(max(2*d.backoff, timing.MinHoldDown), timing.MaxHoldDown)
	d.heldDownUntil = now.Add(d.backoff + time.Duration(d.random.Int64N(int64(d.backoff))))
	d.emptyAt = 0
}
