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
	// preemptionLead exceeds the counters that rivals allocate within a round trip.
	preemptionLead = 256
	// maxCounterStep bounds the random step of a counter after a rejection.
	maxCounterStep = 32
)

// retryAttempt gives up an attempt that met a rival, and backs off.
func (e *Engine) retryAttempt(now clock.Instant, v *volume) {
	if v.mayRepeatPropose(now) {
		e.outbidPrepares(v)
		v.round = round{startedAt: now, isRepeated: true}
		e.transmitAttempt(now, v)
		return
	}
	if v.round.resumedAt != 0 {
		v.failureCount = 0 // The earlier failures were an outage, which is over.
	}
	freeAt := v.findFreeInstant()
	v.cell.attempts.growWindow()
	e.endAttempt(now, v)
	e.waitUntil(v, min(now.Add(e.drawBackoff(now, v)), freeAt))
	e.followBlocker(now, v)
}

// mayRepeatPropose reports whether the propose failed only because of a rival's prepare. It is then
// repeated once without a new prepare (R12). That may split the vote, so it is done only where P5 may apply.
func (v *volume) mayRepeatPropose(now clock.Instant) bool {
	return v.term.Phase == paxoslease.PhaseProposing && !v.round.isRepeated && v.reservedGroup == nil && v.getBusyMembers() == 0 &&
		v.cell.quorum.HasMajority(v.round.voted|v.round.rejected) && v.cell.getUnpacedRoundTrip(now) <= maxUrgentRoundTrip
}

// outbidPrepares gives the propose a counter above those of the prepares that are under way. Otherwise
// rivals would keep preempting each other. The release of the new ballot covers the earlier one (R6).
func (e *Engine) outbidPrepares(v *volume) {
	v.term = paxoslease.BeginUnprepared(e.allocateCounter(v, preemptionLead))
}

// drawCounterStep returns by how much the next prepare's counter exceeds the known ones. Rejected
// candidates all know the same highest counter, and equal counters would split the promises again.
func (e *Engine) drawCounterStep(v *volume) uint64 {
	if !v.wasRejected {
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
