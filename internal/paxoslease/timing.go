package paxoslease

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
)

const (
	firstGrantBase = time.Second
	extensionSlack = 500 * time.Millisecond
)

// DivideByDrift returns duration/k, rounded down, with k = 1.01/0.99: the time that is
// certain not to take longer on this clock than duration takes on any other.
func DivideByDrift(duration time.Duration) time.Duration { return duration / 101 * 99 }

// MultiplyByDrift returns duration*k, rounded up: the time that is certain to take at least
// as long on this clock as duration takes on any other.
func MultiplyByDrift(duration time.Duration) time.Duration { return (duration/99 + 1) * 101 }

// ComputeRestartWait returns how long an acceptor casts no vote after it starts (R3).
func ComputeRestartWait(maxLeaseDuration time.Duration) time.Duration {
	return maxLeaseDuration + maxLeaseDuration/100
}

// ComputeSupport returns the local instant until which an answer that reported timeLeft
// can be relied on, given the send time of the request that it answers (R2, R9).
func ComputeSupport(sentAt clock.Instant, timeLeft time.Duration) clock.Instant {
	return sentAt.Add(DivideByDrift(timeLeft))
}

// Durations computes the duration D of each request (R7).
type Durations struct {
	Lease         time.Duration
	RenewInterval time.Duration
}

// ComputeFirstGrant returns D for a propose that is not a renewal. It is at most what a running holder has
// left, so the records of a rival that fails expire while that holder can still use their members.
func (d Durations) ComputeFirstGrant(roundTrip time.Duration) time.Duration {
	return min(min(firstGrantBase, d.Lease/2)+3*roundTrip, d.Lease-d.RenewInterval, d.ComputeRenewal(0))
}

// ComputeRenewal returns D for the renewal of a term that has timeLeft.
func (d Durations) ComputeRenewal(timeLeft time.Duration) time.Duration {
	return min(d.Lease, timeLeft+d.RenewInterval+extensionSlack)
}
