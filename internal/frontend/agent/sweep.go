package agent

import (
	"time"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
)

// stall is a period in which the agent did not run, as the delay of a sweep shows.
type stall struct {
	endedAt  rawTime
	duration time.Duration
}

// explainsTimeout reports whether s can have held up the keep-alives of a healthy client of c.
func (s stall) explainsTimeout(c *claim) bool {
	return s.endedAt > c.expiresAt-c.timeout && s.duration >= c.timeout/3
}

// sweepResult counts the claims that a sweep changed.
type sweepResult struct {
	timeoutCount, suspendedCount int
	// stalledCount counts the timeouts that a stall of the agent explains. timeoutCount excludes them.
	stalledCount int
	// delay is the time until the next sweep is due.
	delay time.Duration
}

// sweep releases the leases of clients that sent no keep-alive or did not confirm a stop, and
// suspends the standbys of clients that are gone.
func (t *table) sweep() sweepResult {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// No later grant or claim is due within unreportedGrantTimeout.
	now, result := t.readRawTime(), sweepResult{delay: unreportedGrantTimeout}
	if delay := now - t.sweepDueAt; delay >= minStallDuration {
		t.lastStall = stall{endedAt: now, duration: delay}
	}
	t.forgetUnclaimedHandovers(now)
	for id, c := range iterateMap(t, t.byID) {
		t.releaseIfClientFailed(c)
		dueAt := c.expiresAt
		if !t.isDraining() { // A drain waits for the outcome of each standby on which another server may rely.
			dueAt = min(dueAt, c.getSuspensionTime())
		}
		switch {
		case dueAt > now:
			result.delay = min(result.delay, dueAt-now)
		case c.expiresAt > now:
			t.suspendClaim(c)
			result.suspendedCount++
		case c.hasEnded():
			t.forgetClaim(id)
		case c.isStopping:
			t.releaseFailedClaim(c, voleasev1.Reason_REASON_DRAINING)
		case c.blockedCallCount > 0:
		default:
			if t.lastStall.explainsTimeout(c) {
				result.stalledCount++
			} else {
				result.timeoutCount++
			}
			t.releaseFailedClaim(c, voleasev1.Reason_REASON_KEEP_ALIVE_TIMEOUT)
		}
	}
	t.timeoutCount += uint64(result.timeoutCount)
	endedAt := t.readRawTime()
	result.delay -= endedAt - now
	t.sweepDueAt = endedAt + max(result.delay, minSweepInterval)
	return result
}
