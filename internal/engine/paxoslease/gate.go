package paxoslease

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// Gate holds the checks that apply to every vote of one acceptor incarnation: the restart
// wait (R3) and the expiry of late requests (R8).
type Gate struct {
	Incarnation      uint64
	MaxLeaseDuration time.Duration
	StartedAt        clock.Instant
}

// ComputeWaitLeft returns the rest of the restart wait. The acceptor votes only when it is 0.
func (g Gate) ComputeWaitLeft(now clock.Instant) time.Duration {
	return max(0, g.ComputeWaitEnd().Sub(now))
}

// ComputeWaitEnd returns when the restart wait ends.
func (g Gate) ComputeWaitEnd() clock.Instant {
	return g.StartedAt.Add(ComputeRestartWait(g.MaxLeaseDuration))
}

// AllowsDuration reports whether the restart wait covers a request for duration.
func (g Gate) AllowsDuration(duration time.Duration) bool {
	return duration > 0 && duration <= g.MaxLeaseDuration
}

// ComputeExpiry returns the instant until which to hold a request for duration. It returns
// false if the request has expired or its stamp names another incarnation.
func (g Gate) ComputeExpiry(stamp Stamp, duration time.Duration, now clock.Instant) (clock.Instant, bool) {
	expiry := min(now, stamp.Clock).Add(duration)
	return expiry, stamp.Incarnation == g.Incarnation && expiry > now
}
