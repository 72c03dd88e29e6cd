package session

import (
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/liveness"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// IsSuspended reports whether the Renewer has found the term of b suspended, and not yet resumed (F6).
func (b *Ballot) IsSuspended() bool { return b.isSuspended }

// IsLost reports whether the term of b is invalid at now, and must not wait for its resumption any longer (F7).
func (b *Ballot) IsLost(now clock.Instant) bool {
	return now >= b.deadline.GetValidUntil() && now >= b.findLossTime()
}

// observeAttachment handles member's acceptance of b into the current instance, at its clock reading acceptedAt.
// After the start of a suspension, the member may have made a new record following another owner's term (F7).
func (g *Group) observeAttachment(b *Ballot, member int, acceptedAt clock.Instant) {
	if !b.isSuspended {
		g.attach(b, member)
		return
	}
	b.unproven.Add(member)
	g.unprovenAcceptedAt[member] = max(g.unprovenAcceptedAt[member], acceptedAt)
}

// proveAttachments counts the acceptances that member gave before their terms were suspended, by its clock reading in a
// reply that arrives at now. That needs only the upper bound on its rate: a suspend stops an acceptor's clock (F7).
func (g *Group) proveAttachments(now clock.Instant, member int, reading clock.Instant) {
	if g.suspendedCount == 0 {
		return
	}
	age := reading.Sub(g.unprovenAcceptedAt[member])
	for _, b := range g.ballots {
		if b.unproven.Has(member) && age > paxoslease.MultiplyByDrift(now.Sub(b.deadline.GetValidUntil())) {
			g.attach(b, member)
		}
	}
}

func (g *Group) attach(b *Ballot, member int) {
	attached := b.Attached() | 1<<member
	b.unproven.Remove(member)
	b.isMoving = b.isMoving && !g.cell.Quorum.HasMajority(attached)
	g.setAttached(b, attached)
}

// findLossTime returns when the term of b ends if it is suspended then. It cannot resume unless it is attached at a
// majority. If it needs a silent member for that, its other records keep a responsive majority from granting a new term.
func (b *Ballot) findLossTime() clock.Instant {
	switch g := b.group; {
	case g != nil && b.isMoving && !b.isSuspended:
		return clock.Never
	case g != nil && b.isMoving: // The acceptances may be waiting in the socket.
		return g.suspendedAt.Add(timing.MinLossTimeout + 2*g.cell.ComputeRoundTrip())
	case g == nil || !g.cell.Quorum.HasMajority(b.Attached()):
		return 0
	case !g.cell.Quorum.HasMajority(g.round.answered) || g.cell.Quorum.HasMajority(b.Attached()&g.round.answered):
		return clock.Never
	default:
		return g.round.answeredAt.Add(timing.ResumptionTimeout + 2*g.cell.ComputeRoundTrip())
	}
}

func (g *Group) describeSupport(a *attachment) liveness.Support {
	return liveness.Support{Quorum: g.cell.Quorum, Attached: a.members, Group: &g.support, Coverage: &g.coverage}
}

// updateValidity publishes the result of F6 for the terms of a.
func (r *Renewer) updateValidity(g *Group, a *attachment) {
	current := a.validity.Load()
	if current == nil {
		return
	}
	validity := current.Merge(r.liveness.ComputeValidity(g.describeSupport(a)))
	if validity == *current {
		return
	}
	if validity.Lease != current.Lease || validity.FixedUntil != current.FixedUntil {
		r.ValidityRevision++
	}
	if r.config.OnValidity != nil && a.ballotCount > 0 {
		for _, b := range g.ballots {
			if b.attachment == a && b.deadline != nil {
				r.config.OnValidity(b.Handle, b.deadline.GetValidity().Merge(validity))
			}
		}
	}
	a.validity.Store(new(validity))
}

// UpdateValidity implements liveness.Listener.
func (r *Renewer) UpdateValidity(now clock.Instant) {
	for g := range r.groups.All {
		for _, a := range g.attachments {
			r.updateValidity(g, a)
		}
	}
	r.reviewSuspensions(now)
}

// RestoreCoverage implements liveness.Listener.
func (r *Renewer) RestoreCoverage() {
	r.coverageRequest++
	for g := range r.groups.All {
		r.markChanged(g)
	}
	r.table.retryTimedOutPeers()
}

// RevokeCoverage implements liveness.Listener.
func (r *Renewer) RevokeCoverage(now clock.Instant) {
	for g := range r.groups.All {
		g.coverage.Revoke(now)
	}
	r.table.sendHeartbeats()
}

// CountSuspendedTerms returns the number of terms that are suspended.
func (r *Renewer) CountSuspendedTerms() int { return r.suspendedCount }

// scheduleSuspension must be called for a term that has begun or joined a group.
func (r *Renewer) scheduleSuspension(b *Ballot) {
	if r.liveness.IsEnabled() {
		r.nextSuspensionAt = min(r.nextSuspensionAt, b.deadline.GetValidUntil())
	}
}

// markIfSuspended must be called after g has lost attachments, because a suspended term may then be lost.
func (r *Renewer) markIfSuspended(g *Group) {
	if g.suspendedCount > 0 {
		r.markChanged(g)
	}
}

// suspendDue suspends the terms whose validity has ended, so that F7 applies to them.
func (r *Renewer) suspendDue(now clock.Instant) {
	if now >= r.nextSuspensionAt {
		r.reviewSuspensions(now)
	}
}

// reviewSuspensions suspends, resumes and ends the terms of all groups.
func (r *Renewer) reviewSuspensions(now clock.Instant) {
	r.nextSuspensionAt = clock.Never
	for g := range r.groups.All {
		r.reviewGroupSuspensions(now, g)
	}
}

// reviewGroupSuspensions reads each term only if the attachments do not show that all are valid.
func (r *Renewer) reviewGroupSuspensions(now clock.Instant, g *Group) {
	earliest := clock.Never
	for _, a := range g.attachments {
		if a.ballotCount > 0 {
			earliest = min(earliest, a.validity.Load().GetDeadline())
		}
	}
	if earliest <= now || g.suspendedCount > 0 {
		earliest = clock.Never
		for _, b := range slices.Backward(g.ballots) {
			if b.deadline != nil {
				earliest = min(earliest, r.reviewSuspension(now, b))
			}
		}
	}
	r.nextSuspensionAt = min(r.nextSuspensionAt, earliest)
}

// reviewSuspension returns when the term of b would next be suspended, or lost.
func (r *Renewer) reviewSuspension(now clock.Instant, b *Ballot) clock.Instant {
	validUntil := b.deadline.GetValidUntil()
	if now < validUntil {
		if b.isSuspended {
			r.resumeTerm(now, b)
		}
		return validUntil
	}
	if !b.isSuspended {
		r.suspendTerm(now, b)
	}
	if lostAt := b.findLossTime(); now < lostAt {
		return lostAt
	}
	r.config.CheckTerm(now, b.Handle)
	return clock.Never
}

func (r *Renewer) suspendTerm(now clock.Instant, b *Ballot) {
	b.group.suspendedAt = now
	r.Counters.Suspensions++
	r.setSuspended(b, true)
	r.markChanged(b.group)
	r.config.OnSuspended(b.Handle)
}

// resumeTerm also sends the requests that F7 has withheld.
func (r *Renewer) resumeTerm(now clock.Instant, b *Ballot) {
	r.Counters.Resumptions++
	r.ValidityRevision++
	r.setSuspended(b, false)
	for member := range b.group.cell.Members {
		if !b.Attached().Has(member) {
			r.config.OnUnattached(b.Handle, member)
		}
	}
	r.config.OnResumed(now, b.Handle)
}

func (r *Renewer) setSuspended(b *Ballot, isSuspended bool) {
	change := -1
	if isSuspended {
		change = 1
	}
	b.isSuspended, b.unproven = isSuspended, 0
	b.group.suspendedCount += change
	r.suspendedCount += change
}

// lacksCoverage reports whether a term of g is suspended, or would become so within margin because the owner cannot
// rely on its liveness lease.
func (r *Renewer) lacksCoverage(now clock.Instant, g *Group, margin time.Duration) bool {
	if state := r.liveness.GetState(); g.suspendedCount > 0 || state <= liveness.StateMonitored {
		return g.suspendedCount > 0
	}
	return slices.ContainsFunc(g.attachments, func(a *attachment) bool {
		return a.ballotCount > 0 && g.describeSupport(a).ComputeCoveredUntil() < min(clock.Instant(a.deadline.Load()), now.Add(margin))
	})
}

// needsCoverageRound reports whether g cannot wait for the next tick's replies (F8).
func (r *Renewer) needsCoverageRound(now clock.Instant, g *Group) bool {
	return r.liveness.GetState() != liveness.StateAtRisk && r.lacksCoverage(now, g, r.table.ticks.interval+timing.MaxRoundTrip)
}

// mustKeepTerms reports whether a move would discard the attachments that a term needs to resume (F7).
func (r *Renewer) mustKeepTerms(now clock.Instant, g *Group) bool {
	return r.lacksCoverage(now, g, timing.MaxRoundTrip)
}

// sendCoverageRound also attaches the terms at every member, while F7 still allows that.
func (r *Renewer) sendCoverageRound(now clock.Instant, g *Group) {
	g.servedCoverageRequest = r.coverageRequest
	r.reorganize(now, g)
	r.beginRound(now, g)
	g.cell.Mark(r.tickLane, g.cell.AllMembers(), g.handle)
	for member := range g.cell.Members {
		r.repair(g, member)
	}
}

// reviewChangedGroups resumes the terms that have been renewed, and renews the groups that lack coverage, each at most
// once per RestoreCoverage (F8).
func (r *Renewer) reviewChangedGroups(now clock.Instant) {
	if !r.liveness.IsEnabled() {
		return
	}
	for _, g := range r.changed {
		if g.suspendedCount > 0 {
			r.reviewGroupSuspensions(now, g)
		}
		if g.termCount > 0 && g.servedCoverageRequest != r.coverageRequest && r.needsCoverageRound(now, g) {
			r.sendCoverageRound(now, g)
		}
	}
	// An early review saves the wake-up at a deadline that a beacon has already extended.
	if r.nextSuspensionAt < min(now.Add(2*timing.BeaconPeriod), r.liveness.GetLease().GetDeadline()) {
		r.reviewSuspensions(now)
	}
}
