package proposer

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/paxoslease"
)

// computeFirstGrant returns D for a propose (R7). The term outlasts the other owners' records that a
// minority has reported, because it needs those members if one of its own fails before the first renewal.
func (e *Engine) computeFirstGrant(now clock.Instant, v *volume) time.Duration {
	duration := e.durations.ComputeFirstGrant(v.cell.estimateRoundTrip(now))
	if v.contention == nil {
		return duration
	}
	outlasting := v.contention.findLastExpiry().Sub(now) + duration/2
	return max(duration, min(outlasting, e.durations.ComputeRenewal(0)))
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

// raiseMinSupport makes the grant outlast a record that the replies to the propose have revealed, and
// reports whether that discards acceptances. It does so once, and only if the longest first grant
// achieves it within half of the phase.
func (e *Engine) raiseMinSupport(v *volume, support clock.Instant) bool {
	if v.contention == nil || v.round.minSupport != 0 {
		return false
	}
	minSupport := v.contention.findLastExpiry().Add(minRetransmitInterval + v.cell.getRoundTrip())
	lowest := min(support, paxoslease.ComputeSupport(v.round.startedAt, v.round.duration))
	if minSupport <= lowest || minSupport > paxoslease.ComputeSupport(v.round.startedAt.Add(phaseTimeout/2), e.durations.ComputeRenewal(0)) {
		return false
	}
	v.round.minSupport = minSupport
	return true
}

// checkFirstAcceptance reports whether an acceptance leaves the term enough time to be renewed. It repeats
// the propose, with this reply's clock sample and round trip, to each member whose acceptance does not.
func (e *Engine) checkFirstAcceptance(now clock.Instant, v *volume, member int, hold time.Duration) bool {
	sentAt := e.message.SentAt
	support := paxoslease.ComputeSupport(sentAt, hold)
	// Only a majority asks for more. A minority would prolong its own records, which block the winner.
	if v.cell.quorum.HasMajority(v.round.voted|1<<member) && e.raiseMinSupport(v, support) {
		v.round.voted, v.round.resent = v.round.voted&^v.term.ForgetBefore(v.round.minSupport), 0
		e.resendVoteRequests(now, v, ^(v.round.voted | v.round.rejected | v.getBusyMembers()))
	}
	if support < v.round.minSupport {
		return false
	}
	timeLeft, roundTrip := support.Sub(now), now.Sub(sentAt)
	isSampleOld := hold < v.round.duration/2 // R8
	// A queue that is building up makes the renewal slower still.
	isCongested := timeLeft < 3*roundTrip && e.computeFirstGrant(now, v) > hold*3/2
	if isSampleOld || isCongested || timeLeft < roundTrip*3/2 {
		e.resendVoteRequests(now, v, 1<<member)
		return false
	}
	// The deadline follows the oldest acceptance of the majority, which has aged since it was counted.
	aged := v.term.ForgetBefore(now.Add(e.durations.ComputeFirstGrant(0) / 2))
	v.round.voted &^= aged
	e.resendVoteRequests(now, v, aged)
	return true
}
