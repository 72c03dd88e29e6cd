package channel

import (
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/timing"
)

// basePeriodCount is the number of periods over which the base round trip is the minimum.
const basePeriodCount = 3

// roundTripEstimator smooths one peer's round trips as RFC 9002, section 5, does.
type roundTripEstimator struct {
	latest, smoothed, variation time.Duration
	// periodMinimums has the shortest sample of each recent period, the current one first. A period begins with
	// a heartbeat of an unloaded node, so load can lower the base but not raise it (N4).
	periodMinimums [basePeriodCount]time.Duration
}

func (e *roundTripEstimator) observe(sample time.Duration, beginsPeriod bool) {
	sample = min(sample, timing.MaxRoundTrip)
	if e.smoothed == 0 {
		e.smoothed = sample
		e.variation = sample / 2
	}
	e.latest = sample
	e.variation += ((e.smoothed - sample).Abs() - e.variation) / 4
	e.smoothed += (sample - e.smoothed) / 8
	if beginsPeriod {
		copy(e.periodMinimums[1:], e.periodMinimums[:])
		e.periodMinimums[0] = sample
	}
	e.periodMinimums[0] = min(e.periodMinimums[0], sample)
}

func (e *roundTripEstimator) setBase(base time.Duration) {
	for period := range e.periodMinimums {
		e.periodMinimums[period] = base
	}
}

func (e *roundTripEstimator) getBase() time.Duration {
	return min(slices.Min(e.periodMinimums[:]), timing.MaxRoundTrip/2)
}

// computeExpected returns the latest round trip, unless that may be from a pause or a delay that is over.
func (e *roundTripEstimator) computeExpected() time.Duration {
	if base := e.getBase(); base > 0 {
		return min(e.latest, base+timing.MinLossTimeout/2)
	}
	return e.latest
}

// computeUpperBound returns the time within which nearly all replies arrive.
func (e *roundTripEstimator) computeUpperBound() time.Duration {
	return min(max(e.smoothed+4*e.variation, e.latest*3/2), 2*timing.MaxRoundTrip)
}
