package proposer

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/paxoslease"
)

const (
	// The backoff limit doubles from minBackoff, plus two round trips, to maxBackoff, plus one.
	minBackoff = 4 * time.Millisecond
	maxBackoff = 250 * time.Millisecond
	// After minDuelFailures in a row, up to duelRoundTrips are added, within maxDuelDelay.
	minDuelFailures = 5
	duelRoundTrips  = 8
	maxDuelDelay    = 2 * time.Second
	// preemptionLead puts a repeated propose above the prepares that are already under way.
	preemptionLead = 256
	// maxCounterStep bounds the random step of a counter after a rejection.
	maxCounterStep = 32
)

// retryAttempt gives up an attempt that met a rival, and backs off.
func (e *Engine) retryAttempt(now clock.Instant, v *volume) {
	if v.mayRepeatPropose() {
		// The release of the new ballot will cover the preempted one (R6).
		v.term, v.round = paxoslease.BeginUnprepared(e.allocateCounter(v, preemptionLead)), round{startedAt: now, isRepeated: true}
		e.transmitAttempt(now, v)
		return
	}
	freeAt, duelDelay := v.findFreeInstant(), e.drawDuelDelay(now, v)
	v.cell.attempts.growWindow()
	e.endAttempt(now, v)
	e.waitUntil(v, min(now.Add(e.drawBackoff(now, v)+duelDelay), freeAt))
	e.followBlocker(now, v)
}

// mayRepeatPropose reports whether the attempt's propose failed only because of a rival's prepare. It is
// then repeated once with a higher ballot (R12), which ends a duel that new prepares would continue.
func (v *volume) mayRepeatPropose() bool {
	return v.term.Phase == paxoslease.PhaseProposing && !v.round.isRepeated && v.reservedGroup == nil && v.getBusyMembers() == 0 &&
		v.cell.quorum.HasMajority(v.round.voted|v.round.rejected)
}

// drawCounterStep returns by how much the next prepare's counter exceeds the known ones. Rejected
// candidates all know the same highest counter, and equal counters would split the promises again.
func (e *Engine) drawCounterStep(v *volume) uint64 {
	if v.duelCount == 0 {
		return 1
	}
	return 1 + e.random.Uint64N(maxCounterStep)
}

func (e *Engine) drawBackoff(now clock.Instant, v *volume) time.Duration {
	roundTrip := v.cell.findMajorityDelay(now, (*acceptorState).getMinRoundTrip)
	if roundTrip >= maxRoundTrip {
		roundTrip = 0 // No attempt can succeed now, and the next must follow the recovery closely.
	}
	limit := min((minBackoff+2*roundTrip)<<v.failureCount, maxBackoff+roundTrip)
	v.failureCount = min(v.failureCount+1, 8)
	return time.Duration(1 + e.random.Int64N(int64(limit)))
}

// drawDuelDelay spreads candidates that keep preempting each other over several round trips. On a slow
// link, the backoff alone leaves none of them the time to finish both phases.
func (e *Engine) drawDuelDelay(now clock.Instant, v *volume) time.Duration {
	if v.round.rejected == 0 {
		return 0
	}
	if v.duelCount = min(v.duelCount+1, minDuelFailures); v.duelCount < minDuelFailures {
		return 0
	}
	roundTrip := v.cell.findMajorityDelay(now, (*acceptorState).getLatestRoundTrip)
	if roundTrip >= maxRoundTrip {
		return 0
	}
	return time.Duration(e.random.Int64N(1 + int64(min(duelRoundTrips*roundTrip, maxDuelDelay))))
}
