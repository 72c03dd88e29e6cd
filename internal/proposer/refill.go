package proposer

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/paxoslease"
)

// refillTimePerTerm spaces the refills of a server's groups, which bounds the burst after an acceptor's restart.
const refillTimePerTerm = 5 * time.Microsecond

// refillBytesPerTerm is twice the size of a renewal for two members, which leaves half of a narrow link free.
const refillBytesPerTerm = 96

// refill attaches a group's terms at a minority of the cell that lacks some of them, as after a restart.
// Dissolving the group would renew every term at every member. A member that still reports a mismatch gets
// another refill if it is lossy. Otherwise it has a record too many, and the group is dissolved after all.
type refill struct {
	// skipped holds the members that the renewals of joining terms have left out.
	skipped paxoslease.MemberSet
	// pending holds the members for the next refill, and sent those that have not accepted since theirs.
	pending, sent paxoslease.MemberSet
	sentAt        clock.Instant
	timer         timer
}

// selectJoinMembers returns the members for the first transmission of a joining term's renewal. All
// terms leave out the same minority, or no majority would have the whole group.
func (g *group) selectJoinMembers(now clock.Instant, preferred paxoslease.MemberSet) paxoslease.MemberSet {
	if members := preferred &^ g.refill.skipped; g.cell.hasReliableMajority(now, members) {
		g.refill.skipped = g.cell.getAllMembers() &^ members
		g.refill.sent &^= g.refill.skipped
	}
	return g.cell.requireMajority(now, ^g.refill.skipped)
}

// handleMismatch handles a member whose records differ from the group's terms.
func (e *Engine) handleMismatch(now clock.Instant, g *group, member int) {
	c, r, sentAt := g.cell, &g.round, e.message.SentAt
	if sentAt <= g.refill.sentAt || e.mayHaveOvertakenProposes(now, g) {
		return
	}
	if r.startedAt == 0 || sentAt < r.startedAt {
		e.scheduleRefill(now, g, 1<<member)
		return
	}
	isFirst := r.rejected == 0
	r.rejected.Add(member)
	switch absent := c.findMembers(func(p *peer) bool { return !p.isVoting(now) }); {
	case r.sendCount > 1 || c.quorum.IsBlockedBy((r.rejected|absent)&^r.voted):
		e.dissolveGroup(now, g)
	case isFirst && r.skipped != 0:
		e.transmitGroupRenewal(now, g, r.skipped, renewalClass)
	}
}

// scheduleRefill takes the members that reported a mismatch in a round that a majority accepted.
func (e *Engine) scheduleRefill(now clock.Instant, g *group, members paxoslease.MemberSet) {
	if members == 0 || g.isYoung {
		return
	}
	// A slow member is refilled once a majority needs it. A congested one would drop the refill on every tick.
	if members &= g.cell.selectFastMembers(now) &^ e.findCongestedMembers(now, g.cell, 0, 0); members&g.refill.sent&g.cell.findReliableMembers(now) != 0 {
		e.dissolveGroup(now, g)
		return
	}
	if g.refill.pending |= members; g.refill.pending != 0 && !g.refill.timer.isSet() {
		at := max(now.Add(-maxGroupSize*refillTimePerTerm), e.nextRefillAt) // Small groups share datagrams.
		e.nextRefillAt = at.Add(time.Duration(len(g.members)) * max(refillTimePerTerm, e.uplink.GetByteTime(now)*refillBytesPerTerm))
		e.timers.set(&g.refill.timer, at)
	}
}

// refillTimeout is the task of refill.timer.
type refillTimeout group

func (t *refillTimeout) run(e *Engine, now clock.Instant) {
	g := (*group)(t)
	members := g.refill.pending
	g.refill.pending, g.refill.sentAt = 0, now
	g.refill.sent |= members
	g.refill.skipped &^= members
	e.counters.GroupsRefilled++
	for _, v := range g.members {
		if !e.mayRenew(now, v) {
			continue
		}
		request := e.buildVoteRequest(now, v)
		// A record that outlived the other members' would delay a takeover.
		request.Duration = min(paxoslease.MultiplyByDrift(v.claim.Deadline().Sub(now)), e.durations.Lease)
		for member, p := range g.cell.members {
			if members.Has(member) {
				e.sendRequest(now, p, renewalClass, &request)
			}
		}
	}
}
