package liveness

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// delayFactor is what a recurring delay adds to the timeout, over its duration. Under a rising load, the next delay is longer.
const delayFactor = 4

// ComputeTimeoutLimit returns how far an owner may raise its timeout. It is fixed for a cluster.
func ComputeTimeoutLimit(clusterMap *placement.Map) time.Duration {
	return min(timing.MaxFailoverTimeout, clusterMap.Timing.MaxLeaseDuration)
}

// adaptiveTimeout is the duration of the liveness lease that a beacon asks for (F14). It rises with the delays that the
// owner measures, and then falls as fast as time passes.
type adaptiveTimeout struct {
	// base is the failover timeout L.
	base time.Duration
	// limit bounds the timeout unless base is higher. A restarted monitor waits that long before its first report.
	limit time.Duration
	// end never decreases, because the monitor's timer follows the newest beacon and the owner keeps the longest lease.
	end clock.Instant
	// lateAt is when the last late beacon left, or 0.
	lateAt clock.Instant
}

// compute returns the timeout at now. It is a whole number of microseconds, like a duration in a datagram.
func (a *adaptiveTimeout) compute(now clock.Instant) time.Duration {
	return (max(a.base, a.end.Sub(now)) + time.Microsecond - 1).Truncate(time.Microsecond)
}

// request returns the timeout of a beacon that leaves at now.
func (a *adaptiveTimeout) request(now clock.Instant) time.Duration {
	timeout := a.compute(now)
	a.end = now.Add(timeout)
	return timeout
}

// computePeriodCount returns how many beacon periods separate two beacons. Above 1, the owner holds down. That
// relieves only an owner that lacks CPU time itself.
func (a *adaptiveTimeout) computePeriodCount(now clock.Instant) int {
	if !a.wasLateWithin(now, timing.StarvationPeriod) {
		return 1
	}
	return int(a.compute(now) / a.base)
}

func (a *adaptiveTimeout) extend(now, end clock.Instant) {
	a.end = max(a.end, min(end, now.Add(a.limit)))
}

// observeDelay handles a beacon or a reply that is late by delay. A single pause is no sign of a rising load.
func (a *adaptiveTimeout) observeDelay(now clock.Instant, delay time.Duration) {
	if a.wasLateWithin(now, timing.StarvationPeriod) {
		delay *= delayFactor
	}
	a.extend(now, now.Add(a.base+delay))
}

// observeLateBeacon also asks for the time in which the monitor would withhold its report anyway (F13).
func (a *adaptiveTimeout) observeLateBeacon(now clock.Instant, delay time.Duration) {
	a.observeDelay(now, delay)
	if a.lateAt != 0 {
		a.extend(now, a.lateAt.Add(timing.StarvationPeriod))
	}
	a.lateAt = now
}

// wasLateWithin reports whether a late beacon has left within period before now.
func (a *adaptiveTimeout) wasLateWithin(now clock.Instant, period time.Duration) bool {
	return a.lateAt != 0 && now.Sub(a.lateAt) < period
}
