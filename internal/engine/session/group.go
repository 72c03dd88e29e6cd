package session

import (
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/liveness"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/support/slab"
	"github.com/jinhae-cloud/volease/internal/support/timer"
)

// maxGroupSize bounds the work of one scan or one move of a group.
const maxGroupSize = 1024

// Ballot is an attempt or a term, as far as its renewal is concerned. The caller embeds it.
type Ballot struct {
	group      *Group
	attachment *attachment
	// deadline is nil in an attempt.
	deadline *Deadline
	// detachment is nil unless Renewer.Detach has been called for the term.
	detachment *detachment
	// proposedAt is when the first propose of an attempt left, or 0.
	proposedAt clock.Instant
	// groupID is that of the current or the last group.
	groupID paxoslease.GroupID
	// Handle is the caller's name for the ballot.
	Handle uint32
	// position is the index in group.ballots.
	position uint16
	// IsMonitored asks for RenewerConfig.CheckTerm before each renewal. It must not change within a group.
	IsMonitored bool
	isSuspended bool
	// formerSupport is nil unless the owner has a failover timeout, and a member has yet to acknowledge a move (F7).
	formerSupport *formerSupport
}

// IsGrouped reports whether the ballot is being renewed or attempted.
func (b *Ballot) IsGrouped() bool { return b.group != nil }

// Attached returns the members at which the renewals of its group extend the ballot.
func (b *Ballot) Attached() paxoslease.MemberSet {
	if b.attachment == nil {
		return 0
	}
	return b.attachment.members
}

// SupportedUntil returns the latest instant that a majority supports for a grouped ballot, or 0 (R2).
func (b *Ballot) SupportedUntil() clock.Instant { return clock.Instant(b.attachment.deadline.Load()) }

// ComputeSupport is SupportedUntil with only the given members. It is 0 for a ballot without a group, such as an abandoned term.
func (b *Ballot) ComputeSupport(members paxoslease.MemberSet) clock.Instant {
	if b.group == nil {
		return 0
	}
	return b.group.support.ComputeDeadline(b.group.cell.Quorum, b.Attached()&members)
}

// ComputeOldSetSupport is ComputeSupport without the new set of a joint cell (G3).
func (b *Ballot) ComputeOldSetSupport(members paxoslease.MemberSet) clock.Instant {
	if b.group == nil {
		return 0
	}
	return b.group.support.ComputeDeadline(b.group.cell.Quorum.SelectOldSet(), b.Attached()&members)
}

// Group is a set of ballots in one cell that one entry per member renews (R10). An initial group begins with the
// attempts of about the same time, and takes no more after its first renewal, because they would gain its
// expiry (R7). A merged group takes the terms of groups that are small, or that must no longer be renewed.
type Group struct {
	id                                        paxoslease.GroupID
	handle                                    uint32
	cell                                      *Cell
	support                                   paxoslease.GroupSupport
	coverage                                  liveness.Coverage
	ballots                                   []*Ballot
	attachments                               []*attachment
	renewer                                   *Renewer
	termCount, monitoredCount, suspendedCount int
	// servedCoverageRequest is Renewer.coverageRequest as of the group's last round for coverage.
	servedCoverageRequest uint64
	// earliestDeadline is no later than any term's deadline.
	earliestDeadline clock.Instant
	// requestedExpiry is the latest expiry that the renewal of a single term has requested. A term that joins gains it (R7).
	requestedExpiry clock.Instant
	// initialDeadline is the deadline that the first term of a merged group had when it joined.
	initialDeadline clock.Instant

	// firstGrant is D for the proposes of an initial group, as of firstGrantAt.
	firstGrant   time.Duration
	firstGrantAt clock.Instant
	createdAt    clock.Instant
	isContested  bool
	// hasUnreleasedRecord is set once a term has left without a release. A renewal would extend its records.
	hasUnreleasedRecord bool
	// hasFailedAttempt is set once an attempt has left. Its records stay until its release or its next ballot arrives.
	hasFailedAttempt bool
	isChanged        bool
	// detachments holds those that some member may not have acknowledged. hadDetachment stays set, because a resumed term
	// may have a record in the group for good.
	detachments   []*detachment
	hadDetachment bool
	// refusedAt holds the members that have refused a request for a term that is attached there.
	refusedAt paxoslease.MemberSet
	round     round
	// postponed is the work for which no iteration has had time. isPostponed is set while the group is in Renewer.postponed.
	postponed   groupWork
	isPostponed bool

	// earlierAnswers belongs to the first round of this suspension that the same majority has answered (F7).
	earlierAnswers roundAnswers

	earlyRenewalTimer, expiryTimer timer.Timer[*Group]
}

// roundAnswers tells which members have answered a round, and when the latest answer arrived.
type roundAnswers struct {
	answered   paxoslease.MemberSet
	answeredAt clock.Instant
}

// round is the latest renewal of a group.
type round struct {
	count     int
	startedAt clock.Instant
	// startDeadline is earliestDeadline at the start.
	startDeadline clock.Instant
	roundAnswers
	// isFullyExtended tells that the round gave every term the full lease duration, so the next tick is soon enough.
	isFullyExtended bool
	// releasedCount counts the terms that have been released since the start.
	releasedCount int
	// isExpedited asks for the next round at once.
	isExpedited bool
}

// Retire makes the terms of g move to another group before their next renewal, so that its other records expire.
func (g *Group) Retire() { g.hasUnreleasedRecord = true }

// isNewInitialGroup reports whether the members have had only proposes for g.
func (g *Group) isNewInitialGroup() bool { return g.id < mergedGroupIDOffset && g.round.count == 0 }

func (g *Group) hasAttempt() bool { return g.termCount < len(g.ballots) }

// hasAttemptRecord reports whether a renewal of g may extend the record of a ballot that has not won.
func (g *Group) hasAttemptRecord() bool { return g.hasAttempt() || g.hasFailedAttempt }

// isEnding reports whether g may have the record of a ballot that has left, so that its terms are to move.
func (g *Group) isEnding() bool { return g.hasUnreleasedRecord || g.hasFailedAttempt }

func (g *Group) add(b *Ballot) {
	b.group = g
	b.groupID = g.id
	b.position = uint16(len(g.ballots))
	g.ballots = append(g.ballots, b)
	if b.IsMonitored {
		g.monitoredCount++
	}
	if b.deadline != nil {
		g.countTerm(b)
	}
	g.setAttached(b, 0)
}

func (g *Group) countTerm(b *Ballot) {
	g.termCount++
	g.earliestDeadline = min(g.earliestDeadline, b.deadline.Get())
}

func (g *Group) remove(b *Ballot) {
	last := len(g.ballots) - 1
	g.ballots[last].position = b.position
	g.ballots[b.position] = g.ballots[last]
	g.ballots = slices.Delete(g.ballots, last, last+1)
	if b.IsMonitored {
		g.monitoredCount--
	}
	if b.isSuspended {
		g.renewer.setSuspended(b, false)
	}
	if b.deadline != nil {
		g.termCount--
		b.deadline.share(nil)
	}
	b.attachment.ballotCount--
	b.attachment, b.formerSupport = nil, nil
	b.group = nil
}

// setAttached moves b to the attachment of members.
func (g *Group) setAttached(b *Ballot, members paxoslease.MemberSet) {
	if b.attachment != nil {
		b.attachment.ballotCount--
	}
	b.attachment = g.findOrAddAttachment(members)
	b.attachment.ballotCount++
	if b.deadline != nil {
		g.shareDeadline(b)
	}
}

func (g *Group) shareDeadline(b *Ballot) {
	config := &g.renewer.config
	if config.OnDeadline != nil && b.SupportedUntil() > b.deadline.Get() {
		config.OnDeadline(b.Handle, b.SupportedUntil())
	}
	if shared := b.attachment.validity.Load(); config.OnValidity != nil && shared != nil {
		if current := b.deadline.GetValidity(); current.Merge(*shared) != current {
			config.OnValidity(b.Handle, current.Merge(*shared))
		}
	}
	b.deadline.share(b.attachment)
}

func (g *Group) findOrAddAttachment(members paxoslease.MemberSet) *attachment {
	for _, a := range g.attachments {
		if a.members == members {
			return a
		}
	}
	a := &attachment{members: members}
	a.deadline.Store(int64(g.support.ComputeDeadline(g.cell.Quorum, members)))
	if g.renewer.liveness.IsEnabled() {
		a.validity.Store(new(g.renewer.liveness.ComputeValidity(g.describeSupport(a))))
	}
	g.attachments = append(g.attachments, a)
	return a
}

func (g *Group) dropEmptyAttachments() {
	g.attachments = slices.DeleteFunc(g.attachments, func(a *attachment) bool { return a.ballotCount == 0 })
}

// forgetInstances discards the instances of members (R10), and returns those that had one. Their ballots must be detached.
func (g *Group) forgetInstances(members paxoslease.MemberSet) (forgotten paxoslease.MemberSet) {
	for member := range paxoslease.MaxMembers {
		if members.Has(member) && g.support.GetInstance(member) != 0 {
			forgotten.Add(member)
			g.support.SetInstance(member, 0)
			g.coverage.Forget(member)
		}
	}
	return forgotten
}

// detachForgotten must precede a new instance at a member in postponed.forgotten.
func (g *Group) detachForgotten() {
	members := g.postponed.forgotten
	if members == 0 {
		return
	}
	g.postponed.forgotten = 0
	for _, b := range g.ballots {
		g.setAttached(b, b.Attached()&^members)
	}
	g.dropEmptyAttachments()
	g.renewer.markIfSuspended(g)
}

// addAcceptance counts an acceptance in the reply with header, and reports whether it is for the current instance.
func (g *Group) addAcceptance(member int, header *wire.Header, answer *wire.Entry) bool {
	if answer.Value > g.support.GetInstance(member) {
		g.postponed.forgotten |= g.forgetInstances(1 << member)
		g.detachForgotten()
		g.support.SetInstance(member, answer.Value)
	}
	previous := g.support.GetUntil(member)
	if !g.support.Add(member, answer.Value, header.SentAt, answer.Duration) {
		return false
	}
	tracker := g.renewer.liveness
	hasRaisedCoverage := tracker.IsEnabled() && tracker.AddAcceptance(&g.coverage, member, header, answer.Duration)
	if hasRaisedCoverage || g.support.GetUntil(member) > previous {
		for _, a := range g.attachments {
			g.advanceAttachment(a, member)
			g.renewer.updateValidity(g, a)
		}
	}
	return true
}

func (g *Group) advanceAttachment(a *attachment, member int) {
	current := clock.Instant(a.deadline.Load())
	if !a.members.Has(member) || g.support.GetUntil(member) <= current {
		return
	}
	deadline := g.support.ComputeDeadline(g.cell.Quorum, a.members)
	if deadline <= current {
		return
	}
	if g.renewer.config.OnDeadline != nil && a.ballotCount > 0 {
		g.reportDeadline(a, deadline)
	}
	a.deadline.Store(int64(deadline))
}

// reportDeadline calls RenewerConfig.OnDeadline for the terms of a that deadline extends.
func (g *Group) reportDeadline(a *attachment, deadline clock.Instant) {
	for _, b := range g.ballots {
		slab.Prefetch(b)
	}
	for _, b := range g.ballots {
		slab.Prefetch(b.deadline)
	}
	for _, b := range g.ballots {
		if b.attachment == a && b.deadline != nil && deadline > b.deadline.Get() {
			g.renewer.config.OnDeadline(b.Handle, deadline)
		}
	}
}

// updateEarliestDeadline raises earliestDeadline, if possible beyond minDeadline. It reads each term only
// if the attachments do not show that.
func (g *Group) updateEarliestDeadline(minDeadline clock.Instant) {
	g.dropEmptyAttachments()
	earliest := clock.Never
	for _, a := range g.attachments {
		earliest = min(earliest, clock.Instant(a.deadline.Load()))
	}
	if earliest < max(minDeadline, g.earliestDeadline) || g.termCount == 0 {
		earliest = clock.Never
		for _, b := range g.ballots {
			if b.deadline != nil {
				earliest = min(earliest, b.deadline.Get())
			}
		}
	}
	g.earliestDeadline = earliest
}

// needsCheck reports whether a term may have to leave before the next renewal.
func (g *Group) needsCheck() bool {
	if !g.mayNeedCheck() {
		return false
	}
	for _, a := range g.attachments {
		a.hasInvalidTerm.Store(false)
	}
	return true
}

// mayNeedCheck is needsCheck without its effect.
func (g *Group) mayNeedCheck() bool {
	return g.monitoredCount > 0 || slices.ContainsFunc(g.attachments, func(a *attachment) bool { return a.hasInvalidTerm.Load() })
}

// isIncompleteAt reports whether a term may not be attached at one of members.
func (g *Group) isIncompleteAt(members paxoslease.MemberSet) bool {
	incompleteCount := 0
	for _, a := range g.attachments {
		if members&^a.members != 0 {
			incompleteCount += a.ballotCount
		}
	}
	return incompleteCount > 0 && slices.ContainsFunc(g.ballots, func(b *Ballot) bool { return b.deadline != nil && members&^b.Attached() != 0 })
}

// computeDuration returns D for a renewal. R7 applies to the ballot with the least time left.
func (g *Group) computeDuration(now clock.Instant, durations paxoslease.Durations) time.Duration {
	if g.hasAttemptRecord() {
		return durations.ComputeRenewal(0) // Such a record has no time left, and gets no more than a new propose would give it.
	}
	deadline := g.earliestDeadline
	if g.hasUnreleasedRecord || len(g.detachments) > 0 {
		deadline = min(deadline, g.round.startDeadline) // The unreleased record has gained nothing from this round.
	}
	return durations.ComputeRenewal(max(0, deadline.Sub(now)))
}
