package flowcontrol

import (
	"slices"
	"time"
)

const (
	// MaxRoundTrip bounds every estimate. It is a little above the longest round trip for which leases are promised.
	MaxRoundTrip = 600 * time.Millisecond
	// MaxWideRoundTrip is the longest round trip that rules out a narrow link.
	MaxWideRoundTrip = time.Millisecond

	roundTripSampleCount = 9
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
