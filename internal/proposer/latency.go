package proposer

import "time"

// latencyEstimator predicts how long an answer takes under the present load, as TCP does for its
// retransmission timeout (RFC 6298). The minimum round trip cannot do that: retransmissions paced by
// it would multiply the load just when the peers are overloaded.
type latencyEstimator struct {
	mean, deviation time.Duration
}

// observe adds the latency of one answer.
func (l *latencyEstimator) observe(latency time.Duration) {
	difference := min(latency, maxRoundTrip) - l.mean
	l.mean += difference / 8
	l.deviation += (difference.Abs() - l.deviation) / 4
}

// getTimeout returns the time after which an answer is overdue.
func (l *latencyEstimator) getTimeout() time.Duration { return min(l.mean+4*l.deviation, maxRoundTrip) }
