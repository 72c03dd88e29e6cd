package session

import (
	"cmp"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/channel"
	"github.com/jinhae-cloud/volease/internal/engine/liveness"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/transport"
	"github.com/jinhae-cloud/volease/internal/support/slab"
	"github.com/jinhae-cloud/volease/internal/support/timer"
)

// mergedGroupIDOffset puts the IDs of merged groups above those of initial groups, because a term only moves to a higher ID.
const mergedGroupIDOffset = 1 << 41

// RenewerConfig describes a Renewer. Its functions get a Ballot's Handle.
type RenewerConfig struct {
	// CheckTerm is called for a term that may have expired, been lost or been invalidated, and before each renewal of
	// one that IsMonitored. It must call Leave, StopRenewal or Detach unless the term is to be renewed.
	CheckTerm func(now clock.Instant, handle uint32)
	// OnUnattached is called for a term that a voting member lacks or has refused. The caller sends it a request of its own (R5).
	OnUnattached func(handle uint32, member int)
	// OnDeadline, if set, is called with every deadline of a term before its Deadline shows it.
	OnDeadline func(handle uint32, deadline clock.Instant)
	// OnValidity, if set, is called with every validity of a term before its Deadline shows it.
	OnValidity func(handle uint32, validity liveness.Validity)
	// OnSuspended and OnResumed are called after Ballot.IsSuspended has changed, unless the term has ended (F6).
	OnSuspended func(handle uint32)
	OnResumed   func(now clock.Instant, handle uint32)
}

// Counters counts a Renewer's work.
type Counters struct {
	Renewals                 uint64 // of terms, for the full lease duration
	GroupsMoved              uint64
	GroupsRepaired           uint64 // per member
	Suspensions, Resumptions uint64 // of terms
}

// Renewer renews a server's ballots in groups.
type Renewer struct {
	Counters Counters
	// ValidityRevision rises whenever a term resumes, or its validity changes other than by a later limit.
	ValidityRevision uint64
	config           RenewerConfig
	table            *Table
	liveness         *liveness.Tracker
	// The renewals of a tick have reserved slots. The early renewals in between keep new attempts out of the window, unless
	// they can wait for another datagram to the same member.
	tickQueue, earlyQueue, deferredQueue *channel.SendQueue
	groups                               slab.Handles[Group]
	lastID                               paxoslease.GroupID
	releases                             groupReleaser
	// renewedAt is the time of the last tick or early renewal.
	renewedAt clock.Instant
	// mergedUntil is the end of the time that the merges so far have used. See mergeTimePerTerm.
	mergedUntil clock.Instant
	// answered holds, with fast failover, the groups whose rounds a majority has just answered.
	answered []*Group
	// changed holds the groups whose timers Advance must set.
	changed                 []*Group
	earlyRenewals, expiries timer.Heap[*Group]
	suspendedCount          int
	// nextSuspensionAt is no later than the start of any suspension.
	nextSuspensionAt clock.Instant
	// coverageRequest counts the calls of RestoreCoverage.
	coverageRequest uint64
	// readBallotCount is the work of this iteration. admitted is the group in postponed whose work is running.
	readBallotCount int
	postponed       []*Group
	admitted        *Group
	// hasOverdueGroups tells that the last ExpireDue has not had time for all groups.
	hasOverdueGroups bool
}

// NewRenewer returns a Renewer that uses the sessions and the channel of table.
func NewRenewer(table *Table, config RenewerConfig) *Renewer {
	r := &Renewer{config: config, table: table, liveness: table.config.Liveness, nextSuspensionAt: clock.Never}
	r.tickQueue = table.config.Channel.AddSendQueue(channel.PriorityHeartbeat, transport.ClassRenewal, r.encodeRenewal)
	r.releases.sendQueue = table.config.Channel.AddSendQueue(channel.PriorityHeartbeat, transport.ClassRenewal, r.releases.encode)
	r.earlyQueue = table.config.Channel.AddSendQueue(channel.PriorityUrgent, transport.ClassRenewal, r.encodeRenewal)
	r.deferredQueue = table.config.Channel.AddSendQueue(channel.PriorityDeferred, transport.ClassAcquisition, r.encodeRenewal)
	r.tickQueue.IsOptional = r.hasTimeLeft
	r.earlyQueue.IsOptional = r.hasTimeLeft
	r.deferredQueue.IsOptional = r.hasTimeLeft
	return r
}

func (r *Renewer) drawGroupID(offset paxoslease.GroupID) paxoslease.GroupID {
	r.lastID++
	return offset + r.lastID
}

func (r *Renewer) addGroup(c *Cell, idOffset paxoslease.GroupID) *Group {
	g := &Group{id: r.drawGroupID(idOffset), cell: c, renewer: r, earliestDeadline: clock.Never}
	g.handle = r.groups.Add(g)
	g.earlyRenewalTimer.Value = g
	g.expiryTimer.Value = g
	c.groupCount++
	return g
}

// takesBallots reports whether g, which may be nil, is in c, has room and will be renewed.
func (g *Group) takesBallots(c *Cell) bool {
	return g != nil && g.cell == c && len(g.ballots) > 0 && len(g.ballots) < maxGroupSize && !g.isEnding()
}

// takesAttempts closes an initial group early enough for its attempts to be decided before its first early renewal.
// A contested term does not wait for later attempts.
func (g *Group) takesAttempts(now clock.Instant, c *Cell) bool {
	return g.takesBallots(c) && g.round.count == 0 && (!g.isContested || g.termCount == 0) && now.Sub(g.createdAt) < g.firstGrant/8
}

// BeginAttempt puts a new ballot into an initial group of c.
func (r *Renewer) BeginAttempt(now clock.Instant, b *Ballot, c *Cell, isContested bool) {
	// The cell's early renewals share the datagrams of the propose. One at the start of a burst would only split its initial group.
	if r.earlyRenewals.FindNext() == clock.Never {
		c.renewedAt = now
	} else if now.Sub(c.renewedAt) >= timing.UrgentTimeLeft/8 {
		c.renewedAt = now
		r.renewGroups(now, r.earlyQueue, func(g *Group) bool { return g.cell == c && !g.round.isFullyExtended })
	}
	initialGroup := &c.initialGroups[0]
	if isContested {
		initialGroup = &c.initialGroups[1]
	}
	if !(*initialGroup).takesAttempts(now, c) {
		*initialGroup = r.addGroup(c, 0)
		(*initialGroup).isContested = isContested
		(*initialGroup).createdAt = now
	}
	b.deadline = nil
	b.proposedAt = 0
	(*initialGroup).add(b)
	r.UpdateFirstGrant(now, b)
}

// RestartAttempt forgets the acceptances of an attempt whose counter has changed. It gains no time.
func (r *Renewer) RestartAttempt(now clock.Instant, b *Ballot, isContested bool) {
	g := b.group
	proposedAt := b.proposedAt
	r.Leave(b)
	r.BeginAttempt(now, b, g.cell, isContested)
	b.proposedAt = proposedAt
}

// UpdateFirstGrant lengthens the first grant of an attempt if the round trip has grown (S7).
func (r *Renewer) UpdateFirstGrant(now clock.Instant, b *Ballot) {
	if g := b.group; g.firstGrantAt != now {
		g.firstGrantAt = now
		g.firstGrant = max(g.firstGrant, r.table.Durations().ComputeFirstGrant(g.cell.ComputeRoundTrip(), g.isContested))
	}
}

// IsGrantable reports whether a majority supports the attempt for half a first grant. With less, its first
// renewal might not arrive in time (S5). The term must also be valid at once (F6).
func (b *Ballot) IsGrantable(now clock.Instant) bool {
	if validity := b.attachment.validity.Load(); validity != nil && now >= validity.GetDeadline() {
		return false
	}
	return b.SupportedUntil().Sub(now) >= b.group.firstGrant/2
}

// computeProposeDuration returns D for the propose of an attempt. Retransmissions extend its records by at most
// a quarter of a first grant, so a proposer that hears too little blocks the volume no longer (R7).
func (b *Ballot) computeProposeDuration(now clock.Instant) time.Duration {
	firstGrant := b.group.firstGrant
	if b.deadline != nil || b.proposedAt == 0 {
		return firstGrant
	}
	maxLifetime := min(firstGrant*5/4, 2*timing.UrgentTimeLeft)
	return min(firstGrant, maxLifetime-now.Sub(b.proposedAt))
}

// ExtendAttempt gives an attempt its full time again. It is for one that is known to block no other candidate.
func (b *Ballot) ExtendAttempt(now clock.Instant) { b.proposedAt = now }

// IsExhausted reports whether a further propose would be too short to make the attempt grantable.
func (b *Ballot) IsExhausted(now clock.Instant) bool {
	return b.computeProposeDuration(now) < b.group.firstGrant/2
}

// BeginTerm turns a grantable attempt into a term, whose end deadline shows from now on.
func (r *Renewer) BeginTerm(now clock.Instant, b *Ballot, deadline *Deadline) {
	g := b.group
	b.deadline = deadline
	g.shareDeadline(b)
	if g.termCount == 0 {
		g.round.startedAt = now
	}
	// A grant that came late is evidence of a bad path, and leaves no time to share a datagram.
	if deadline.Get().Sub(now) < min(g.firstGrant, timing.UrgentTimeLeft/2)*3/4 {
		g.round.isExpedited = true
	}
	g.countTerm(b)
	// A contested first grant is short only so that a failed attempt blocks nobody for long.
	if g.isContested && !g.hasAttempt() && g.round.count == 0 {
		g.round.isExpedited = true
	}
	r.observeTerm(g)
	r.scheduleSuspension(b)
}

func (r *Renewer) observeTerm(g *Group) {
	r.expiries.Set(&g.expiryTimer, g.earliestDeadline)
	r.markChanged(g)
}

func (r *Renewer) markChanged(g *Group) {
	if !g.isChanged {
		g.isChanged = true
		r.changed = append(r.changed, g)
	}
}

// Release ends the renewal of a term that has ended, and that its holder releases to any standby. If that
// happens to all terms of a group, as in a drain, one entry tells the members ahead of the single releases.
func (r *Renewer) Release(now clock.Instant, b *Ballot) {
	g := b.group
	if g == nil {
		return
	}
	r.Leave(b)
	g.round.releasedCount++
	// R6: a record that is attached to a group without unreleased records or detachments belongs to a ballot that has ended.
	if len(g.ballots) == 0 && !g.isEnding() && !g.hadDetachment && g.round.releasedCount >= minGroupReleaseSize {
		r.releases.begin(now, g)
	}
}

// Leave ends the renewal of b, if it has one. The caller must release the ballot.
func (r *Renewer) Leave(b *Ballot) {
	g := b.group
	if g == nil {
		return
	}
	g.hasFailedAttempt = g.hasFailedAttempt || b.deadline == nil
	g.remove(b)
	r.markChanged(g)
	if len(g.ballots) == 0 {
		r.earlyRenewals.Stop(&g.earlyRenewalTimer)
		r.expiries.Stop(&g.expiryTimer)
		r.groups.Remove(g.handle)
		g.cell.groupCount--
	}
}

// StopRenewal ends the renewal of a term that keeps its deadline and is not released. The other terms of its
// group move to another one, so that its records expire. That is free if they stop too; otherwise use Detach.
func (r *Renewer) StopRenewal(b *Ballot) {
	if b.group != nil {
		b.group.hasUnreleasedRecord = true
		r.Leave(b)
	}
}

// RestartRenewal renews a term again after StopRenewal or Detach.
func (r *Renewer) RestartRenewal(now clock.Instant, b *Ballot, c *Cell) {
	r.mergeTerm(now, b, c, false)
}

// findOrAddMergedGroup returns a merged group for a term without a group (R7). The terms of a new merged group have nearly equal
// deadlines, because the records of one that ends would gain the others' time left. Only a fully extended term may gain the
// expiry of a merged group that has been renewed.
func (r *Renewer) findOrAddMergedGroup(now clock.Instant, b *Ballot, c *Cell, isFullyExtended bool) *Group {
	deadline := b.deadline.Get()
	maxExpiry := now.Add(r.table.Durations().ComputeRenewal(deadline.Sub(now)))
	// A late reply to an earlier round can settle a group whose terms have too little time left for a full lease.
	isFullyExtended = isFullyExtended && maxExpiry == now.Add(r.table.Durations().Lease)
	for _, g := range slices.Backward(c.mergedGroups) {
		hasSimilarTerms := isFullyExtended && g.round.isFullyExtended
		if g.round.count == 0 {
			hasSimilarTerms = deadline.Sub(g.initialDeadline).Abs() <= timing.ExtensionSlack
		}
		if hasSimilarTerms && g.takesBallots(c) && g.id > b.groupID && g.requestedExpiry <= maxExpiry {
			return g
		}
	}
	g := r.addGroup(c, mergedGroupIDOffset)
	g.initialDeadline = deadline
	g.round = round{startedAt: now, startDeadline: clock.Never}
	c.mergedGroups = append(slices.DeleteFunc(c.mergedGroups, func(g *Group) bool { return g.round.count > 0 || !g.takesBallots(c) }), g)
	return g
}

// moveTerm takes a term from its group to a merged group of c.
func (r *Renewer) moveTerm(now clock.Instant, b *Ballot, c *Cell, isFullyExtended bool) {
	former := b.captureSupport()
	if source := b.group; source.cell != c {
		former = former.convert(source.cell, c)
		source.Retire()
	}
	r.Leave(b)
	r.mergeTerm(now, b, c, isFullyExtended)
	if r.liveness.IsEnabled() {
		former.roundCount = b.group.round.count
		b.formerSupport = new(former)
	}
}

// mergeTerm puts a term without a group into a merged group.
func (r *Renewer) mergeTerm(now clock.Instant, b *Ballot, c *Cell, isFullyExtended bool) {
	g := r.findOrAddMergedGroup(now, b, c, isFullyExtended)
	if g.round.count == 0 {
		g.round.startDeadline = min(g.round.startDeadline, b.deadline.Get())
	}
	g.add(b)
	r.observeTerm(g)
	r.scheduleSuspension(b)
	for member := range c.Members {
		r.config.OnUnattached(b.Handle, member)
	}
}

// CompleteRequest makes request the propose of a grouped ballot or, once its group has been renewed, the renewal of its term.
// For a ballot without a group, it is the renewal that detaches its record.
func (r *Renewer) CompleteRequest(now clock.Instant, b *Ballot, request *wire.Entry) {
	g := b.group
	if g == nil {
		request.Kind, request.Group, request.Duration = wire.KindRenew, b.detachment.targetID, b.detachment.computeDuration(now, r.table.Durations())
		return
	}
	request.Group = g.id
	if b.deadline == nil || g.isNewInitialGroup() {
		request.Kind = wire.KindPropose
		b.proposedAt = cmp.Or(b.proposedAt, now)
		request.Duration = b.computeProposeDuration(now)
	} else {
		request.Kind = wire.KindRenew
		request.Duration = g.computeDuration(now, r.table.Durations())
		g.requestedExpiry = max(g.requestedExpiry, now.Add(request.Duration))
	}
}

// ObserveAccept counts member's KindAccept for b in the reply with header.
func (r *Renewer) ObserveAccept(now clock.Instant, b *Ballot, member int, header *wire.Header, answer *wire.Entry) {
	g := b.group
	if b.detachment != nil && answer.Group >= b.detachment.targetID {
		b.ObserveDetached(member)
	}
	if g == nil || answer.Group != g.id || !r.admitAcceptance(now, g, b) || !g.addAcceptance(member, header, answer) {
		return
	}
	if !b.Attached().Has(member) && b.mayAttach(now, member, answer.Flags) {
		g.attach(b, member)
	}
	r.markChanged(g)
}

// ObserveRefusal handles a member that has cast no vote on the request for b. A term gets RenewerConfig.OnUnattached
// when the member next accepts its group's renewal, even if it is attached there: the request may have carried its generation (G2).
func (r *Renewer) ObserveRefusal(b *Ballot, member int) {
	if b.deadline != nil && b.Attached().Has(member) {
		b.group.refusedAt.Add(member)
	}
}

// RenewIfBlocked renews the group of a new term at once if another owner's record, which ends at blockedUntil, leaves
// it less than half a first grant in which it could use that member (S7).
func (r *Renewer) RenewIfBlocked(b *Ballot, blockedUntil clock.Instant) {
	if g := b.group; g != nil && g.round.count == 0 && b.deadline.Get().Sub(blockedUntil) < g.firstGrant/2 {
		g.round.isExpedited = true
		r.markChanged(g)
	}
}

// ResetMembers forgets what the members that selectMembers returns have acknowledged, and renews the groups
// there, which attaches their terms again. Deadlines stay, and advance by the cell's current quorum (R2).
func (r *Renewer) ResetMembers(now clock.Instant, selectMembers func(*Cell) paxoslease.MemberSet) {
	for g := range r.groups.All {
		members := selectMembers(g.cell)
		r.forgetMembers(g, members)
		g.round.answered &^= members
		g.earlierAnswers.answered &^= members
		switch {
		case members == 0:
		case g.mayNeedCheck() && !r.admitWork(g):
			g.postponed.roundQueue = r.earlyQueue
		default:
			if g.needsCheck() { // The renewal must skip the same terms as a tick's.
				r.checkTerms(now, g)
			}
			r.sendRound(now, g, r.earlyQueue, members)
		}
	}
}
