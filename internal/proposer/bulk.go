package proposer

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
)

// A server that acquires many volumes at once needs one request per volume and acceptor (R14). Its
// proposes attach the records to a young group, which then takes the steps of R7 for all of them. While
// volumes keep turning out vacant, new claims also skip the prepare.
const (
	// minBulkSize is how many attempts must be in flight or queued in a cell.
	minBulkSize = 8
	// minVacantCount is how many prepares in a row must have met no other ballot.
	minVacantCount = 16
	// A young group takes proposes for youngGroupDelay, and waits up to youngGroupTimeout for their outcome.
	youngGroupDelay   = 20 * time.Millisecond
	youngGroupTimeout = 200 * time.Millisecond
)

// isAcquiringInBulk also requires that a term outlives its first grant by far, and that the cell answers
// promptly and without loss, because the group's first renewal comes later than a single term's.
func (e *Engine) isAcquiringInBulk(now clock.Instant, c *cell) bool {
	return c.attempts.getPendingCount() >= minBulkSize && e.durations.ComputeRenewal(e.durations.ComputeFirstGrant(0)) < e.durations.Lease &&
		c.quorum.HasMajority(c.findReliableMembers(now)) && c.isPrompt(now)
}

// isLikelyVacant reports whether the attempt may skip its prepare. A wrong guess costs a release.
func (e *Engine) isLikelyVacant(now clock.Instant, v *volume) bool {
	isNewClaim := v.contention == nil && v.position == 0 && v.failureCount == 0 && !v.hasLostHolder && v.holder == nil
	return isNewClaim && e.vacancy.getCount(now) >= minVacantCount && e.isAcquiringInBulk(now, v.cell)
}

// reserveYoungGroup chooses the group that the attempt's proposes name, if any.
func (e *Engine) reserveYoungGroup(now clock.Instant, v *volume) {
	if !e.isAcquiringInBulk(now, v.cell) {
		return
	}
	g := v.cell.youngGroup
	if g == nil || !g.takesProposes || g.isFull() {
		if g = e.openGroup(v.cell, now.Add(youngGroupDelay)); g == nil {
			return
		}
		g.isYoung, g.takesProposes, v.cell.youngGroup = true, true, g
	}
	v.reservedGroup = g
	g.reservedCount++
}

// endReservation must be called when an attempt is granted or given up. A granted term joins the group.
func (e *Engine) endReservation(now clock.Instant, v *volume) {
	g := v.reservedGroup
	v.reservedGroup = nil
	if g == nil || e.groups.Find(g.handle) != g {
		return
	}
	if v.state == stateHolding {
		g.add(v)
	}
	if g.reservedCount--; g.reservedCount == 0 && !g.takesProposes {
		e.timers.set(&g.timer, now)
	}
}

// awaitReservations handles the timeout of a group with undecided attempts. Their records are attached
// but not in the digest, so the group could not be renewed.
func (e *Engine) awaitReservations(now clock.Instant, g *group) {
	if g.takesProposes {
		g.takesProposes = false
		e.timers.set(&g.timer, now.Add(youngGroupTimeout))
	} else {
		e.dissolveGroup(now, g)
	}
}

// mayHaveOvertakenProposes reports whether the reply in progress answers a young group's retransmission,
// which has a higher class than the proposes that may still be queued at that member.
func (e *Engine) mayHaveOvertakenProposes(now clock.Instant, g *group) bool {
	return g.isYoung && e.message.Class == renewalClass && (g.round.startedAt == 0 || now.Sub(g.round.startedAt) < 2*youngGroupTimeout)
}
