package session

import (
	"github.com/jinhae-cloud/volease/internal/engine/channel"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// maxBallotsPerIteration bounds the ballots that the Renewer reads between two calls of Advance, to a few milliseconds. A
// group that has been begun is finished. Beacons and the renewals of other groups leave in between (P7).
const maxBallotsPerIteration = 1024

// groupWork is work on each ballot of a group.
type groupWork struct {
	// forgotten holds the members for Group.detachForgotten, and repaired those for Renewer.repair.
	forgotten, repaired                 paxoslease.MemberSet
	reviewsSuspensions, reviewsCoverage bool
	// roundQueue, if set, asks for Renewer.reorganize and then a round in that queue.
	roundQueue *channel.SendQueue
}

// admitWork reports whether the iteration has time to read the ballots of g, and then charges them. Otherwise the caller
// must add its work to g.postponed, which a later Advance runs.
func (r *Renewer) admitWork(g *Group) bool {
	if r.readBallotCount < maxBallotsPerIteration || g == r.admitted {
		r.readBallotCount += len(g.ballots)
		return true
	}
	if !g.isPostponed {
		g.isPostponed = true
		r.postponed = append(r.postponed, g)
	}
	return false
}

// runPostponedWork serves the groups in order, so that none starves.
func (r *Renewer) runPostponedWork(now clock.Instant) {
	for len(r.postponed) > 0 && r.readBallotCount < maxBallotsPerIteration {
		g := r.postponed[0]
		r.postponed[0], r.postponed = nil, r.postponed[1:]
		r.readBallotCount += len(g.ballots)
		r.admitted = g
		r.runWork(now, g)
		r.admitted = nil
	}
}

func (r *Renewer) runWork(now clock.Instant, g *Group) {
	g.detachForgotten()
	work := g.postponed
	g.postponed, g.isPostponed = groupWork{}, false
	if len(g.ballots) == 0 {
		return
	}
	if work.reviewsSuspensions {
		r.reevaluateGroupSuspensions(now, g)
	}
	if work.reviewsCoverage {
		r.reevaluateCoverage(now, g)
	}
	if work.roundQueue != nil {
		r.reorganize(now, g)
		if g.termCount > 0 {
			r.beginRound(now, g)
			r.sendRound(now, g, work.roundQueue, g.cell.AllMembers())
		}
	}
	for member := range g.cell.Members {
		if work.repaired.Has(member) {
			r.repair(g, member)
		}
	}
}

// forgetMembers discards the instances of members at once, and detaches the ballots there when the iteration has time.
func (r *Renewer) forgetMembers(g *Group, members paxoslease.MemberSet) {
	if g.postponed.forgotten |= g.forgetInstances(members); g.postponed.forgotten != 0 && r.admitWork(g) {
		g.detachForgotten()
	}
	r.markIfSuspended(g)
}

// admitAcceptance must precede each acceptance for ballots of g. It returns false if a term may have expired unnoticed, which no
// acceptance may extend (R2). Otherwise it suspends those of ballots that are due, whose review has been postponed (F7).
func (r *Renewer) admitAcceptance(now clock.Instant, g *Group, ballots ...*Ballot) bool {
	if g.isOverdue(now) {
		return false
	}
	if g.postponed.reviewsSuspensions && g.suspendedCount < g.termCount {
		for _, b := range ballots {
			if b.deadline != nil && !b.isSuspended && now >= b.deadline.GetValidUntil() {
				r.suspendTerm(b)
			}
		}
	}
	return true
}

// isOverdue reports whether ExpireDue has yet to check the terms of g.
func (g *Group) isOverdue(now clock.Instant) bool {
	return g.renewer.hasOverdueGroups && g.termCount > 0 && now >= g.earliestDeadline
}

// IsOverdue reports whether the group of b may have a term that has expired unnoticed. No request may then renew it (R7).
func (b *Ballot) IsOverdue(now clock.Instant) bool { return b.group != nil && b.group.isOverdue(now) }
