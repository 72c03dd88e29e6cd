package session

import (
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/channel"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// maxMergedSize bounds the groups that are merged. That costs one entry per term, so it
// waits until the group's own renewals have cost as much.
const maxMergedSize = maxGroupSize / 4

// mergeTimePerTerm paces merges to about a quarter of 1 Mbit/s. A term that moves is not renewed until its entries arrive.
const mergeTimePerTerm = 3 * time.Millisecond

// ExpireDue passes the terms that have reached their deadline to CheckTerm, so that no later acceptance extends them (R2).
// It then suspends those whose validity has ended (F6).
func (r *Renewer) ExpireDue(now clock.Instant) {
	for r.expiries.FindNext() <= now && r.readBallotCount < maxBallotsPerIteration {
		g, _ := r.expiries.PopDue(now)
		termCount := g.termCount
		r.readBallotCount += termCount
		r.checkTerms(now, g)
		// R7: the releases may not arrive, and the records must not gain the time left of the group's other terms.
		if g.termCount < termCount && g.cell.Quorum.IsBlockedBy(g.cell.FindSilentMembers()) {
			g.hasUnreleasedRecord = true
			r.reorganize(now, g)
		}
		g.updateEarliestDeadline(now + 1)
		if g.termCount > 0 {
			r.observeTerm(g)
		}
	}
	r.hasOverdueGroups = r.expiries.FindNext() <= now
	r.suspendDue(now)
}

// FindEarliestDeadline returns an instant that is no later than the deadline of any grouped term, or clock.Never.
func (r *Renewer) FindEarliestDeadline() clock.Instant { return r.expiries.FindNext() }

// CheckGroup must precede a renewal of b between two rounds, because that renews its whole group (R10). It moves b
// to a new group if another term must not be renewed.
func (r *Renewer) CheckGroup(now clock.Instant, b *Ballot) {
	g := b.group
	if g != nil && g.needsCheck() {
		r.checkTerms(now, g)
	}
	if g != nil && g == b.group && (g.isEnding() || len(g.detachments) > 0) && !r.mustKeepTerms(now, g) {
		r.moveTerm(now, b, g.cell, false)
	}
}

func (r *Renewer) checkTerms(now clock.Instant, g *Group) {
	for _, b := range slices.Backward(g.ballots) {
		if b.deadline != nil {
			r.config.CheckTerm(now, b.Handle)
		}
	}
}

// Advance renews all groups on a tick. In between it renews those that are not fully extended, all together, when the
// first has used a quarter of its time left (S7). It returns when it must be called again.
func (r *Renewer) Advance(now clock.Instant) clock.Instant {
	r.readBallotCount = 0 // The datagrams, the expiries and the postponed work each have a budget, so that none starves.
	r.ExpireDue(now)
	r.readBallotCount = 0
	r.runPostponedWork(now)
	r.reevaluateChangedGroups(now)
	r.scheduleChanged(now)
	r.mergeAnsweredGroups(now)
	if r.table.Tick(now) {
		r.renewedAt = now
		r.renewGroups(now, r.tickQueue, func(*Group) bool { return true })
	} else if r.earlyRenewals.FindNext() <= now {
		r.renewedAt = now
		r.renewGroups(now, r.earlyQueue, func(g *Group) bool { return !g.round.isFullyExtended })
	}
	r.readBallotCount = 0
	next := min(r.table.sendPortProbes(now), r.table.FindNextTick(), r.earlyRenewals.FindNext(), r.expiries.FindNext(), r.nextSuspensionAt)
	if len(r.postponed) > 0 {
		return now
	}
	return next
}

func (r *Renewer) renewGroups(now clock.Instant, sendQueue *channel.SendQueue, isSelected func(*Group) bool) {
	due, _ := r.earlyRenewals.PopDue(now)
	// An initial group with undecided attempts waits for its own first renewal, because its terms may have to move.
	isDue := func(g *Group) bool {
		isPending := g.postponed.roundQueue != nil || g.isOverdue(now)
		return g.termCount > 0 && !isPending && (g == due || (isSelected(g) && (!g.hasAttempt() || g.round.count > 0)))
	}
	for g := range r.groups.All {
		switch {
		case !isDue(g):
		case g.mayReorganize() && !r.admitWork(g):
			g.postponed.roundQueue = sendQueue
		default:
			r.reorganize(now, g)
		}
	}
	minTimeLeft := r.computeMinTimeLeft(now)
	for g := range r.groups.All {
		if isDue(g) {
			members := g.cell.AllMembers()
			if sendQueue == r.earlyQueue && g.isRampingAtActiveMembers() {
				members = g.cell.Active | g.findExpiringMembers(r.table.FindNextTick().Add(timing.ExtensionSlack))
			}
			isUrgent := sendQueue == r.tickQueue || g == due || g.earliestDeadline.Sub(now) < minTimeLeft
			r.beginRound(now, g)
			if isUrgent {
				r.sendRound(now, g, sendQueue, members)
			} else {
				g.cell.Mark(r.deferredQueue, members, g.handle)
			}
		}
	}
	r.scheduleChanged(now)
}

// computeMinTimeLeft returns the time left below which an early renewal does not wait for another datagram. Unless
// datagrams are scarce, a new term soon survives the same stall as one that is fully extended (S7).
func (r *Renewer) computeMinTimeLeft(now clock.Instant) time.Duration {
	if r.table.config.Channel.IsCongested(now) {
		return timing.UrgentTimeLeft
	}
	return max(timing.UrgentTimeLeft, 2*r.table.Durations().RenewInterval)
}

// sendRound makes members get the renewal of g. A term with little time left does not wait for their
// answers to learn that they lack it.
func (r *Renewer) sendRound(now clock.Instant, g *Group, sendQueue *channel.SendQueue, members paxoslease.MemberSet) {
	g.cell.Mark(sendQueue, members, g.handle)
	for member := range g.cell.Members {
		if members.Has(member) && g.earliestDeadline.Sub(now) < timing.UrgentTimeLeft {
			r.repair(g, member)
		}
	}
}

// mayReorganize reports whether reorganize may read each ballot, other than for a merge, which admitMerge paces.
func (g *Group) mayReorganize() bool {
	return g.mayNeedCheck() || g.hasAttempt() || g.isEnding() || len(g.detachments) > 0
}

// reorganize removes the terms that must not be renewed, and moves the others if the group has to end.
func (r *Renewer) reorganize(now clock.Instant, g *Group) {
	if g.needsCheck() {
		r.checkTerms(now, g)
	}
	r.reevaluateDetachments(now, g)
	if r.mustKeepTerms(now, g) {
		return
	}
	shouldMerge := !r.liveness.IsEnabled() && r.admitMerge(now, g)
	// R7: the records of attempts limit each renewal to a first grant. That is better than a move in a congested
	// network, where every term would need requests of its own before its deadline (P7).
	shouldLeaveAttempts := g.hasAttemptRecord() && !r.table.config.Channel.IsCongested(now) && !g.dependsOnPendingRound(now)
	if !shouldMerge && !shouldLeaveAttempts && !g.hasUnreleasedRecord {
		return
	}
	r.Counters.GroupsMoved++
	g.hasUnreleasedRecord = true
	for _, b := range slices.Backward(g.ballots) {
		if b.deadline != nil {
			r.moveTerm(now, b, g.cell, g.round.isFullyExtended)
		}
	}
}

// dependsOnPendingRound reports whether the answers to the last round are outstanding, and too few round trips are left for a move, which discards them.
func (g *Group) dependsOnPendingRound(now clock.Instant) bool {
	return g.earliestDeadline <= g.round.startDeadline && g.earliestDeadline.Sub(now) < 3*g.cell.ComputeRoundTrip()
}

// mayMerge reports whether a move is likely to be acknowledged soon. A lapse ends the terms whose requests have not arrived (F7).
func (r *Renewer) mayMerge(now clock.Instant) bool {
	return !r.table.IsLoaded(now) && r.liveness.IsStable(now)
}

// admitMerge reports whether g is to be merged now, and then charges its terms to mergedUntil.
func (r *Renewer) admitMerge(now clock.Instant, g *Group) bool {
	isSmall := g.round.isFullyExtended && g.termCount <= min(g.round.count, maxMergedSize)
	isAdmitted := isSmall && !g.cell.isLatestMergedGroup(g) && g.cell.groupCount > 1 && r.mayMerge(now) &&
		r.mergedUntil < now.Add(r.table.Durations().RenewInterval)
	if isAdmitted {
		r.mergedUntil = max(r.mergedUntil, now).Add(time.Duration(g.termCount) * mergeTimePerTerm)
	}
	return isAdmitted
}

// mergeAnsweredGroups merges the small groups of an owner with fast failover just after their members have answered.
// At a tick those may have stalled unnoticed, and the lapse would end the terms whose requests have not left (F7).
func (r *Renewer) mergeAnsweredGroups(now clock.Instant) {
	for _, g := range r.answered {
		if g.termCount > 0 && !r.mustKeepTerms(now, g) && r.admitMerge(now, g) {
			r.checkMergedGroups(now, g.cell)
			g.Retire()
			r.reorganize(now, g)
		}
	}
	r.answered = slices.Delete(r.answered, 0, len(r.answered))
	r.scheduleChanged(now)
}

// checkMergedGroups must precede a merge between two rounds, because that renews the whole merged group (R10).
func (r *Renewer) checkMergedGroups(now clock.Instant, c *Cell) {
	for _, g := range c.mergedGroups {
		if g.needsCheck() {
			r.checkTerms(now, g)
		}
	}
}

func (r *Renewer) beginRound(now clock.Instant, g *Group) {
	g.updateEarliestDeadline(now + 1)
	g.cell.renewedAt = now
	if g.suspendedCount > 0 && g.cell.Quorum.HasMajority(g.round.answered) && g.round.answered != g.earlierAnswers.answered {
		g.earlierAnswers = g.round.roundAnswers
	}
	g.round = round{count: g.round.count + 1, startedAt: now, startDeadline: g.earliestDeadline}
	r.markChanged(g)
}

func (r *Renewer) scheduleChanged(now clock.Instant) {
	for _, g := range r.changed {
		g.isChanged = false
		r.schedule(now, g)
	}
	r.changed = slices.Delete(r.changed, 0, len(r.changed))
}

func (r *Renewer) schedule(now clock.Instant, g *Group) {
	if g.termCount == 0 {
		g.earliestDeadline = clock.Never
		r.earlyRenewals.Stop(&g.earlyRenewalTimer)
		r.expiries.Stop(&g.expiryTimer)
		return
	}
	if g.isOverdue(now) { // ExpireDue schedules it again.
		r.earlyRenewals.Stop(&g.earlyRenewalTimer)
		return
	}
	if g.round.startDeadline != 0 {
		g.updateEarliestDeadline(now + 1)
	}
	r.expiries.Set(&g.expiryTimer, g.earliestDeadline)
	wasFullyExtended := g.round.isFullyExtended
	g.round.isFullyExtended = g.isFullyExtended(r.table.Durations())
	if !g.round.isFullyExtended {
		r.earlyRenewals.Set(&g.earlyRenewalTimer, g.computeEarlyRenewalTime(r.renewedAt, r.table.Durations()))
		return
	}
	r.earlyRenewals.Stop(&g.earlyRenewalTimer)
	if !wasFullyExtended {
		r.Counters.Renewals += uint64(g.termCount)
	}
}

// isRampingAtActiveMembers reports whether the last round succeeded, and the active members suffice for the next (R12).
func (g *Group) isRampingAtActiveMembers() bool {
	return g.earliestDeadline > g.round.startDeadline && !g.round.isExpedited && !g.isIncompleteAt(g.cell.Active)
}

// findExpiringMembers returns the members that have the group, and may not keep it until instant.
func (g *Group) findExpiringMembers(instant clock.Instant) paxoslease.MemberSet {
	var expiring paxoslease.MemberSet
	for member := range g.cell.Members {
		if until := g.support.GetUntil(member); until != 0 && until < instant {
			expiring.Add(member)
		}
	}
	return expiring
}

// computeEarlyRenewalTime returns when to renew a group that is not fully extended.
func (g *Group) computeEarlyRenewalTime(renewedAt clock.Instant, durations paxoslease.Durations) clock.Instant {
	if g.round.isExpedited {
		return g.round.startedAt
	}
	// Several transmissions must still fit before the deadline.
	roundTrip := g.cell.ComputeRoundTrip()
	timeLeft := g.earliestDeadline.Sub(g.round.startedAt)
	spareTime := timeLeft - 3*roundTrip
	// An early renewal soon after the server's last one, at renewedAt, waits for up to half of the time.
	delay := max(spareTime/4, min(renewedAt.Sub(g.round.startedAt)+timing.UrgentTimeLeft/4, spareTime/2))
	if g.round.count > 0 {
		// The next round waits for the answers to this one, unless the deadline is near.
		delay = max(durations.LimitEarlyRenewalDelay(delay), min(roundTrip, timeLeft/8)+timing.RepeatInterval)
	}
	return g.round.startedAt.Add(delay)
}

// isFullyExtended reports whether the latest round asked for the full lease duration, and every term can now miss a tick.
func (g *Group) isFullyExtended(durations paxoslease.Durations) bool {
	return g.earliestDeadline > g.round.startDeadline &&
		g.earliestDeadline.Sub(g.round.startedAt) > 2*durations.RenewInterval &&
		durations.ComputeRenewal(g.round.startDeadline.Sub(g.round.startedAt)) == durations.Lease
}

// hasTimeLeft reports whether the group with handle can wait for its next round.
func (r *Renewer) hasTimeLeft(now clock.Instant, _ *channel.Peer, handle uint32) bool {
	g := r.groups.Find(handle)
	if g != nil && r.needsCoverageRound(now, g) {
		return false
	}
	return g == nil || g.round.isFullyExtended || g.earliestDeadline.Sub(now) >= timing.UrgentTimeLeft
}

// encodeRenewal implements channel.Encoder for a group's handle.
func (r *Renewer) encodeRenewal(now clock.Instant, peer *channel.Peer, handle uint32, batch *wire.Batch) {
	g := r.groups.Find(handle)
	if g == nil || g.termCount == 0 || g.isNewInitialGroup() || g.isOverdue(now) {
		return
	}
	if member := g.cell.FindMember(FromPeer(peer)); member >= 0 && !g.round.answered.Has(member) {
		batch.Append(&wire.Entry{
			Kind: wire.KindRenewGroup, Handle: handle, Cell: g.cell.ID, Epoch: g.cell.Epoch, MemberHash: g.cell.MemberHash, Group: g.id,
			Duration: g.computeDuration(now, r.table.Durations()), Value: g.support.GetInstance(member),
		})
	}
}

// HandleReply handles a KindGroupAccept or KindGroupRefuse from s in the reply with header.
func (r *Renewer) HandleReply(now clock.Instant, s *Session, header *wire.Header, answer *wire.Entry) {
	g, sentAt := r.groups.Find(answer.Handle), header.SentAt
	if g == nil || g.id != answer.Group || !r.admitAcceptance(now, g, g.ballots...) {
		return
	}
	member := g.cell.FindMember(s)
	if member < 0 {
		return
	}
	if answer.Kind == wire.KindGroupAccept {
		g.addAcceptance(member, header, answer)
		r.markChanged(g)
		r.repair(g, member)
	} else if refusal := wire.Refusal(answer.Position); refusal == wire.RefusalStaleStamp || g.cell.MayPredateEpoch(sentAt) {
		r.earlyQueue.Mark(s.Peer, g.handle)
		return
	} else if refusal == wire.RefusalUnknownGroup && answer.Value == g.support.GetInstance(member) {
		r.forgetMembers(g, 1<<member)
		r.repair(g, member)
	}
	// F8: a request that covers nothing may have left at the instant at which a round for coverage began.
	if sentAt > g.round.startedAt || (sentAt == g.round.startedAt && header.Coverage != wire.CoverageIsolated) {
		r.observeAnswer(now, g, member)
	}
}

// observeAnswer handles member's answer to the latest round of g.
func (r *Renewer) observeAnswer(now clock.Instant, g *Group, member int) {
	hadMajority := g.cell.Quorum.HasMajority(g.round.answered)
	g.round.answered.Add(member)
	g.round.answeredAt = now
	r.markIfSuspended(g)
	if r.liveness.IsEnabled() && g.cell.Quorum.HasMajority(g.round.answered) != hadMajority {
		r.answered = append(r.answered, g)
	}
}

// repair reports the terms that a voting member lacks, or whose requests it may have refused.
func (r *Renewer) repair(g *Group, member int) {
	hasRefused := g.refusedAt.Has(member)
	if !hasRefused && !g.postponed.forgotten.Has(member) && !g.isIncompleteAt(1<<member) {
		return
	}
	if !r.admitWork(g) {
		g.postponed.repaired.Add(member)
		return
	}
	g.detachForgotten()
	g.refusedAt.Remove(member)
	r.Counters.GroupsRepaired++
	for _, b := range g.ballots {
		if b.deadline != nil && (hasRefused || !b.Attached().Has(member)) {
			r.config.OnUnattached(b.Handle, member)
		}
	}
}
