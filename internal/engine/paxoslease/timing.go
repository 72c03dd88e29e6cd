package paxoslease

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/node/clock"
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
	// DefaultInterval is the default RenewInterval for Lease. A shorter one does not shorten the extensions, of
	// which a long path takes two round trips.
	DefaultInterval time.Duration
}

// ComputeFirstGrant returns D for a propose that is not a renewal (S7). It is at most what a running holder has
// left, so the records of a proposer that fails expire while that holder can still use their members. The
// exception is a path on which that would not be grantable: two round trips must take less than half of it.
func (d Durations) ComputeFirstGrant(roundTrip time.Duration, isContested bool) time.Duration {
	// This outlasts the records that a failed holder's last heartbeat has left on a minority.
	longest := min(max(d.Lease-d.RenewInterval, 5*roundTrip), d.ComputeRenewal(0))
	if !isContested {
		return longest
	}
	// A long path needs two round trips to win, and a change of the cell then takes four.
	return min(longest, max(min(timing.UrgentTimeLeft, d.Lease)/2+3*roundTrip, 7*roundTrip))
}

// LimitEarlyRenewalDelay shortens the delay between the early renewals of a long lease. Each renewal loses the drift margin, which
// then takes most or all of the slack, so its terms gain time only from renewals that follow each other closely.
func (d Durations) LimitEarlyRenewalDelay(delay time.Duration) time.Duration {
	if driftMargin := d.Lease - DivideByDrift(d.Lease); driftMargin <= timing.ExtensionSlack/2 {
		return delay
	}
	return min(delay, max(d.RenewInterval/4, timing.ExtensionSlack/2))
}

// ComputeRenewal returns D for the renewal of a term that has timeLeft.
func (d Durations) ComputeRenewal(timeLeft time.Duration) time.Duration {
	return min(d.Lease, timeLeft+max(d.RenewInterval, d.DefaultInterval)+timing.ExtensionSlack)
}
