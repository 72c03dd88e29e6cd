package proposer

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/paxoslease"
)

// A propose asks for little time, so that the records of a ballot that loses block nobody for long (R7).
// A ballot that wins is granted to its claim at once if its first renewal is safe, and otherwise after that renewal.

// maxLocalRoundTrip exceeds the round trips inside a region.
const maxLocalRoundTrip = 5 * time.Millisecond

// computeFirstGrant returns D for a propose. Behind a queue the longest leaves time for the renewal, and saves a
// step of R7. But a loser's would outlast a rival's shorter one, so a short queue counts only in a mass takeover.
func (e *Engine) computeFirstGrant(now clock.Instant, c *cell) time.Duration {
	interval := c.getPacingInterval(now)
	isQueued := interval > 2*maxUrgentRoundTrip || (interval > minCongestedDelay && e.suspectsManyHolders(now))
	if (isQueued || e.uplink.IsNarrow(now)) && e.isLeaseLong() {
		return e.durations.ComputeRenewal(0)
	}
	return e.durations.ComputeFirstGrant(c.estimateRoundTrip(now) + interval)
}

// estimateRoundTrip returns rtt, or the latest round trip of a majority if a sudden queue has made that longer.
func (c *cell) estimateRoundTrip(now clock.Instant) time.Duration {
	if c.findMembers(func(p *peer) bool { return p.acceptor.getLatestRoundTrip() > maxExtraDelay }) != 0 {
		if delay := c.findMajorityDelay(now, (*acceptorState).getLatestRoundTrip); delay <= maxRoundTrip {
			return max(c.getRoundTrip(), delay)
		}
	}
	return c.getRoundTrip()
}

// handleAttemptAccept counts an acceptance of a ballot that has not been granted (R2).
func (e *Engine) handleAttemptAccept(now clock.Instant, v *volume, member int, hold time.Duration) {
	sentAt := e.message.SentAt
	roundTrip, hadWon := now.Sub(sentAt), v.term.Phase == paxoslease.PhaseHolding
	if hadWon && !v.round.isAnsweredBy(&e.message.Header) {
		return
	}
	// After an old clock sample (R8) or a rise in delay, a new request gets more time.
	if paxoslease.ComputeSupport(sentAt, hold) < now.Add(roundTrip*3/2) {
		e.resendVoteRequests(now, v, 1<<member)
		return
	}
	v.round.voted.Add(member)
	v.term.AddAcceptance(v.cell.quorum, member, sentAt, hold, now)
	switch {
	case !v.cell.quorum.HasMajority(v.round.voted):
		e.evaluateAttempt(now, v)
	case !v.term.IsHeld(now):
		e.retryAttempt(now, v)
	// A renewal that has used up half of its D is repeated once, or the term could expire before the next.
	case hadWon && (v.round.isRepeated || v.term.Deadline.Sub(now) >= v.round.duration/2), !hadWon && e.isFirstRenewalSafe(now, v, roundTrip):
		e.grant(now, v)
	default:
		e.endReservation(now, v)
		v.round = round{startedAt: v.cell.findEarliestSendTime(now, renewalClass), isRepeated: hadWon}
		e.transmitAttempt(now, v)
	}
}

// isFirstRenewalSafe reports whether a ballot that has just won has the time for many transmissions, and can
// replace a member that fails meanwhile. A rival's record on the other members would prevent that (R1).
func (e *Engine) isFirstRenewalSafe(now clock.Instant, v *volume, roundTrip time.Duration) bool {
	// A release that was not announced gave no turns, and on a long path a rival's propose can go unnoticed.
	if v.contention != nil && v.contention.releaseSeenAt != 0 && !v.hasRecentNotice(now) && roundTrip > maxLocalRoundTrip {
		return false
	}
	latestStart := v.term.Deadline.Add(-3*roundTrip - e.durations.ComputeFirstGrant(0)/2)
	return !v.wasRejected && now <= latestStart && (v.contention == nil || v.contention.findLastExpiry() <= latestStart)
}

// computeExtendedGrant returns D for a renewal that precedes the grant. It outlasts the known records and any
// rival's first grant, but no more, because a crash now would block the volume without a term (P4).
func (e *Engine) computeExtendedGrant(now clock.Instant, v *volume) time.Duration {
	firstGrant := e.computeFirstGrant(now, v.cell)
	longest := firstGrant
	if v.contention != nil {
		longest = max(longest, v.contention.findLastExpiry().Sub(now))
	}
	return min(longest+firstGrant/2, e.durations.ComputeRenewal(0))
}
