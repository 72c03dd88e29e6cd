package proposer

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/paxoslease"
)

// A member is slow if its rtt exceeds twice a majority's by maxExtraRoundTrip, as on a narrow link, or if its
// current delay exceeds twice a majority's by maxExtraDelay, as behind a queue.
const (
	maxExtraRoundTrip = 500 * time.Microsecond
	maxExtraDelay     = 20 * time.Millisecond
)

// lossyDuration is how long an acceptor is not relied on after it has missed a request.
const lossyDuration = 30 * time.Second

// allMembers selects every member of any cell.
const allMembers = ^paxoslease.MemberSet(0)

// isReliable reports whether the acceptor can be expected to vote on a first transmission.
func (p *peer) isReliable(now clock.Instant) bool {
	return now >= p.acceptor.lossyUntil && p.isVoting(now)
}

// isVoting reports whether the acceptor is neither in its restart wait nor silent.
func (p *peer) isVoting(now clock.Instant) bool {
	return now >= p.acceptor.votesFrom && !p.isSilent(now)
}

func (p *peer) isSilent(now clock.Instant) bool {
	return p.askedSince != 0 && now.Sub(p.askedSince) >= renewalRetransmitInterval
}

func (c *cell) findReliableMembers(now clock.Instant) paxoslease.MemberSet {
	return c.findMembers(func(p *peer) bool { return p.isReliable(now) })
}

// observeLoss records that members did not vote although they may be up.
func (c *cell) observeLoss(now clock.Instant, members paxoslease.MemberSet) {
	for member, p := range c.members {
		if members.Has(member) {
			p.acceptor.lossyUntil = now.Add(lossyDuration)
		}
	}
}

// selectFastMembers returns the members for the first transmission of a request that needs only a
// majority. Leaving out a congested or silent minority lets its link recover, and that link also carries
// the renewals of a server on the same host. Retransmissions and ticks still reach those members.
func (c *cell) selectFastMembers(now clock.Instant) paxoslease.MemberSet {
	fast := c.findMembers(func(p *peer) bool {
		return p.acceptor.roundTrips.Minimum <= maxExtraRoundTrip && p.getCurrentDelay(now) <= maxExtraDelay
	})
	if fast != c.getAllMembers() {
		roundTripLimit := 2*c.findMajorityDelay(now, (*acceptorState).getMinRoundTrip) + maxExtraRoundTrip
		delayLimit := 2*c.findMajorityDelay(now, (*acceptorState).getLatestRoundTrip) + maxExtraDelay
		fast = c.findMembers(func(p *peer) bool {
			return p.acceptor.roundTrips.Minimum <= roundTripLimit && p.getCurrentDelay(now) <= delayLimit
		})
	}
	return c.requireMajority(now, fast)
}

// getCurrentDelay returns the acceptor's latest round trip, or the age of an unanswered request if that is more.
func (p *peer) getCurrentDelay(now clock.Instant) time.Duration {
	if p.askedSince == 0 {
		return p.acceptor.getLatestRoundTrip()
	}
	return max(p.acceptor.getLatestRoundTrip(), now.Sub(p.askedSince))
}

// selectPreferredMembers is selectWideMembers after a change of holder, and otherwise selectFastMembers.
func (e *Engine) selectPreferredMembers(now clock.Instant, v *volume) paxoslease.MemberSet {
	if v.contention != nil {
		return e.selectWideMembers(now, v.cell)
	}
	return v.cell.selectFastMembers(now)
}

// selectBareMajority returns the members for the first transmission of a step of R7. The last step goes to all.
func (e *Engine) selectBareMajority(now clock.Instant, c *cell) paxoslease.MemberSet {
	members := e.selectWideMembers(now, c) & c.findReliableMembers(now)
	for offset := range c.members {
		// The order differs between servers, which spreads the load.
		if rest := members &^ (1 << ((uint64(e.node) + uint64(offset)) % uint64(len(c.members)))); c.quorum.HasMajority(rest) {
			members = rest
		}
	}
	return c.requireMajority(now, members)
}

func (c *cell) hasReliableMajority(now clock.Instant, members paxoslease.MemberSet) bool {
	return c.quorum.HasMajority(members & c.findReliableMembers(now))
}

// requireMajority returns members, or all members if the reliable ones among them are no majority.
func (c *cell) requireMajority(now clock.Instant, members paxoslease.MemberSet) paxoslease.MemberSet {
	if !c.hasReliableMajority(now, members) {
		return allMembers
	}
	return members
}

// selectRenewalMembers returns the members that have yet to accept a renewal. A stalled round goes to
// all, because only the members that answer can tell of a map in which they are a majority.
func (e *Engine) selectRenewalMembers(now clock.Instant, c *cell, r *round) paxoslease.MemberSet {
	absent := c.findMembers(func(p *peer) bool { return now < p.acceptor.votesFrom || p.isUnresponsive(now) })
	if now.Sub(r.startedAt) >= e.durations.RenewInterval || (now.Sub(r.startedAt) >= unresponsiveAfter && c.quorum.IsBlockedBy(absent&^r.voted)) {
		return e.selectUsefulMembers(now, c, allMembers)
	}
	return ^r.voted
}
