package flowcontrol

import (
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
)

const (
	// MaxRoundTrip bounds every estimate. It is a little above the longest round trip for which leases are promised.
	MaxRoundTrip = 600 * time.Millisecond
	// MaxWideRoundTrip is the longest round trip that rules out a narrow link.
	MaxWideRoundTrip = time.Millisecond

	roundTripSampleCount = 9
	// Round trips up to twice the base plus minQueueDelay show no queue.
	minQueueDelay = 10 * time.Millisecond
	// After minSteadyCount round trips within maxSteadyDeviation, the path has become longer: a queue would vary.
	minSteadyCount     = 3
	maxSteadyDeviation = time.Millisecond
	// peakHalfLife lets a peak outlast the pauses between the bursts of a mass takeover.
	peakHalfLife = 2 * time.Second
)

// RoundTrips holds the latest round trips of one peer.
type RoundTrips struct {
	samples     [roundTripSampleCount]time.Duration
	sampleCount int
	// Minimum is the least of them, and Latest the last. Both are 0 while IsEmpty.
	Minimum, Latest time.Duration
}

// Observe adds roundTrip.
func (r *RoundTrips) Observe(roundTrip time.Duration) {
	r.Latest = min(roundTrip, MaxRoundTrip)
	r.samples[r.sampleCount%roundTripSampleCount] = r.Latest
	r.sampleCount++
	r.Minimum = slices.Min(r.samples[:min(r.sampleCount, roundTripSampleCount)])
}

// IsEmpty reports whether Observe has not been called.
func (r *RoundTrips) IsEmpty() bool { return r.sampleCount == 0 }

// BaseRoundTrip is the round trip of a path without its queues. The pacers of one path share it.
type BaseRoundTrip struct {
	base time.Duration
	// steadyCount counts the latest round trips that were close to steady.
	steady      time.Duration
	steadyCount int
}

func (b *BaseRoundTrip) observe(roundTrip time.Duration) {
	if b.steadyCount++; (roundTrip - b.steady).Abs() > maxSteadyDeviation {
		b.steady, b.steadyCount = roundTrip, 1
	}
	if b.base == 0 || roundTrip < b.base || (b.steadyCount >= minSteadyCount && roundTrip > minQueueDelay) {
		b.base = roundTrip
	}
}

// computeQueueDelay returns the part of roundTrip that is due to a queue, or 0 if that is insignificant.
func (b *BaseRoundTrip) computeQueueDelay(roundTrip time.Duration) time.Duration {
	if b.base == 0 || roundTrip <= 2*b.base+minQueueDelay {
		return 0
	}
	return roundTrip - b.base
}

// PeakDelay is the maximum of past delays, each of which decays exponentially.
type PeakDelay struct {
	delay time.Duration
	at    clock.Instant
}

// Get returns the maximum at now.
func (p *PeakDelay) Get(now clock.Instant) time.Duration {
	return p.delay >> (max(0, now.Sub(p.at)) / peakHalfLife)
}

// Observe adds delay, which counts up to MaxRoundTrip.
func (p *PeakDelay) Observe(now clock.Instant, delay time.Duration) {
	if delay = min(delay, MaxRoundTrip); delay >= p.Get(now) {
		*p = PeakDelay{delay, now}
	}
}

// Latency predicts how long an answer takes under the present load, as TCP does for its
// retransmission timeout (RFC 6298). The minimum round trip cannot do that: retransmissions paced by
// it would multiply the load just when the peers are overloaded.
type Latency struct {
	Mean, deviation time.Duration
}

// Observe adds the latency of one answer.
func (l *Latency) Observe(latency time.Duration) {
	difference := min(latency, MaxRoundTrip) - l.Mean
	l.Mean += difference / 8
	l.deviation += (difference.Abs() - l.deviation) / 4
}

// GetTimeout returns the time after which an answer is overdue.
func (l *Latency) GetTimeout() time.Duration { return min(l.Mean+4*l.deviation, MaxRoundTrip) }
