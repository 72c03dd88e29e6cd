package session

import (
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/liveness"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// IsSuspended reports whether the Renewer has found the term of b suspended, and not yet resumed (F6).
func (b *Ballot) IsSuspended() bool { return b.isSuspended }

// IsLost reports whether the term of b is invalid at now, and must not wait for its resumption any longer (F7).
func (b *Ballot) IsLost(now clock.Instant) bool {
	return now >= b.deadline.GetValidUntil() && now >= b.findLossTime()
}

// formerSupport is what the members had acknowledged for a term before its moves.
type formerSupport struct {
	members paxoslease.MemberSet
	// until is how long each of them keeps the term's record, unless a report expires it (R2).
	until paxoslease.MemberInstants
	// roundCount is that of the new group when the term joined it.
	roundCount int
}

// captureSupport returns the formerSupport that b has after it has left its group.
func (b *Ballot) captureSupport() formerSupport {
	var captured formerSupport
	if b.formerSupport != nil {
		captured = *b.formerSupport
	}
	captured.members |= b.Attached()
	for member := range b.group.cell.Members {
		if b.Attached().Has(member) {
			captured.until[member] = max(captured.until[member], b.group.support.GetUntil(member))
		}
	}
	return captured
}

// mayAttach reports whether member's acceptance with flags counts for b. After the start of a suspension, it may be
// for a new record that follows another owner's term, unless the member has had the record throughout (F7).
func (b *Ballot) mayAttach(now clock.Instant, member int, flags wire.Flags) bool {
	return !b.isSuspended || (b.HasFormerSupport(now, member) && flags.Has(wire.FlagUninterrupted))
}

// HasFormerSupport reports whether member still keeps the record of b for a group that b has left, unless a report expires it.
func (b *Ballot) HasFormerSupport(now clock.Instant, member int) bool {
	return b.formerSupport != nil && now < b.formerSupport.until[member]
}

func (g *Group) attach(b *Ballot, member int) {
	g.setAttached(b, b.Attached()|1<<member)
	if b.formerSupport != nil && b.formerSupport.members&^b.Attached() == 0 {
		b.formerSupport = nil
	}
}

// findAttachable returns the members at which b is attached, or can become so during a suspension.
func (b *Ballot) findAttachable() paxoslease.MemberSet {
	if b.formerSupport == nil {
		return b.Attached()
	}
	return b.Attached() | b.formerSupport.members
}

// findLossTime returns when the term of b ends if it is suspended then. It cannot resume unless a majority has its
// record. If it needs a silent member for that, its other records keep a responsive majority from granting a new term.
func (b *Ballot) findLossTime() clock.Instant {
	switch g := b.group; {
	case g == nil || !g.cell.Quorum.HasMajority(b.findAttachable()):
		return 0
	case b.formerSupport != nil && b.formerSupport.roundCount == g.round.count: // The answers may predate the move.
		return clock.Never
	case b.formerSupport == nil && g.round.answered&^g.earlierAnswers.answered == 0: // A new round does not restart the wait.
		return min(b.findLossTimeAfter(g.earlierAnswers), b.findLossTimeAfter(g.round.roundAnswers))
	default:
		return b.findLossTimeAfter(g.round.roundAnswers)
	}
}

func (b *Ballot) findLossTimeAfter(answers roundAnswers) clock.Instant {
	cell := b.group.cell
	if !cell.Quorum.HasMajority(answers.answered) || cell.Quorum.HasMajority(b.Attached()&answers.answered) {
		return clock.Never
	}
	return answers.answeredAt.Add(timing.ResumptionTimeout + 2*cell.ComputeRoundTrip())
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
	r.reevaluateSuspensions(now)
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

// OnReported implements liveness.Listener.
func (r *Renewer) OnReported() { r.table.sendHeartbeats() }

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
		r.reevaluateSuspensions(now)
	}
}

// reevaluateSuspensions suspends, resumes and ends the terms of all groups.
func (r *Renewer) reevaluateSuspensions(now clock.Instant) {
	r.nextSuspensionAt = clock.Never
	for g := range r.groups.All {
		r.reevaluateGroupSuspensions(now, g)
	}
}

// reevaluateGroupSuspensions reads each term only if the attachments do not show that all are valid.
func (r *Renewer) reevaluateGroupSuspensions(now clock.Instant, g *Group) {
	earliest := clock.Never
	for _, a := range g.attachments {
		if a.ballotCount > 0 {
			earliest = min(earliest, a.validity.Load().GetDeadline())
		}
	}
	if earliest <= now || g.suspendedCount > 0 {
		if !r.admitWork(g) {
			g.postponed.reviewsSuspensions = true
			return
		}
		earliest = clock.Never
		for _, b := range slices.Backward(g.ballots) {
			if b.deadline != nil {
				earliest = min(earliest, r.reevaluateSuspension(now, b))
			}
		}
	}
	r.nextSuspensionAt = min(r.nextSuspensionAt, earliest)
}

// reevaluateSuspension returns when the term of b would next be suspended, or lost.
func (r *Renewer) reevaluateSuspension(now clock.Instant, b *Ballot) clock.Instant {
	validUntil := b.deadline.GetValidUntil()
	if now < validUntil {
		if b.isSuspended {
			r.resumeTerm(now, b)
		}
		return validUntil
	}
	if !b.isSuspended {
		r.suspendTerm(b)
	}
	if lostAt := b.findLossTime(); now < lostAt {
		return lostAt
	}
	r.config.CheckTerm(now, b.Handle)
	return clock.Never
}

func (r *Renewer) suspendTerm(b *Ballot) {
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
	b.isSuspended = isSuspended
	b.group.suspendedCount += change
	r.suspendedCount += change
	if b.group.suspendedCount == 0 {
		b.group.earlierAnswers = roundAnswers{}
	}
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

func (r *Renewer) reevaluateCoverage(now clock.Instant, g *Group) {
	switch {
	case g.termCount == 0 || g.servedCoverageRequest == r.coverageRequest || !r.needsCoverageRound(now, g):
	case g.mayReorganize() && !r.admitWork(g):
		g.postponed.reviewsCoverage = true
	default:
		r.sendCoverageRound(now, g)
	}
}

// sendCoverageRound also attaches the terms at every member, while F7 still allows that.
func (r *Renewer) sendCoverageRound(now clock.Instant, g *Group) {
	g.servedCoverageRequest = r.coverageRequest
	r.reorganize(now, g)
	r.beginRound(now, g)
	g.cell.Mark(r.tickQueue, g.cell.AllMembers(), g.handle)
	for member := range g.cell.Members {
		r.repair(g, member)
	}
}

// reevaluateChangedGroups resumes the terms that have been renewed, and renews the groups that lack coverage, each at most
// once per RestoreCoverage (F8).
func (r *Renewer) reevaluateChangedGroups(now clock.Instant) {
	if !r.liveness.IsEnabled() {
		return
	}
	for _, g := range r.changed {
		if g.suspendedCount > 0 {
			r.reevaluateGroupSuspensions(now, g)
		}
		r.reevaluateCoverage(now, g)
	}
	// An early review saves the wake-up at a deadline that a beacon has already extended.
	if r.nextSuspensionAt < min(now.Add(2*timing.BeaconPeriod), r.liveness.GetLease().GetDeadline()) {
		r.reevaluateSuspensions(now)
	}
}
