package proposer

import (
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/paxoslease"
	"github.com/jinhae-cloud/volease/internal/wire"
)

const (
	attemptRetransmitInterval = 100 * time.Millisecond
	urgentRetransmitInterval  = 25 * time.Millisecond
	// phaseTimeout, plus two round trips, bounds each phase of an attempt.
	phaseTimeout = 300 * time.Millisecond
	// maxUrgentRoundTrip is a little above the longest round trip for which P5 is promised.
	maxUrgentRoundTrip = 120 * time.Millisecond
	// rejectionGrace is how long a rejected attempt that has answers from a majority waits for the others.
	rejectionGrace = 20 * time.Millisecond
	// keepAlivePollInterval is how often suspended work checks whether the application is back.
	keepAlivePollInterval = 250 * time.Millisecond
)

// queueAttempt asks the cell's limiter for an attempt, unless the claim must wait or give up.
func (e *Engine) queueAttempt(now clock.Instant, v *volume) {
	claim := v.claim
	switch {
	case claim.Try && now >= claim.tryUntil:
		e.endClaim(now, claim, EndUnavailable)
	case !claim.Try && now < v.yieldUntil:
		e.waitUntil(v, v.yieldUntil)
	case e.keepAlive.hasLapsed(now, e.config.KeepAliveTimeout):
		e.waitUntil(v, now.Add(keepAlivePollInterval))
	default:
		v.state = stateQueued
		v.cell.attempts.enqueue(&v.ticket, (*attemptStart)(v))
		if claim.Try {
			e.timers.set(&v.timer, claim.tryUntil)
		} else {
			e.timers.stop(&v.timer)
		}
	}
}

func (e *Engine) waitUntil(v *volume, at clock.Instant) {
	v.state = stateWaiting
	v.ticket.finish()
	e.timers.set(&v.timer, at)
}

// attemptStart is the task of a volume's ticket in the cell's attempt limiter.
type attemptStart volume

func (t *attemptStart) run(e *Engine, now clock.Instant) {
	v := (*volume)(t)
	if !e.admitAttempt(now, v) {
		e.waitUntil(v, e.computeRetryInstant(now, phaseTimeout))
		return
	}
	if e.trySample(now, v) {
		return
	}
	v.registeredToken = 0
	e.counters.Attempts++
	v.state, v.round = stateAttempting, round{startedAt: now}
	if v.isPreparedForTakeover(now) || e.isLikelyVacant(now, v) {
		v.term = paxoslease.BeginUnprepared(e.allocateCounter(v, 1))
		e.reserveYoungGroup(now, v)
	} else {
		// A server that hears nothing repeats its prepare. New counters would keep preempting the others.
		if !v.isPrepareUnanswered || v.failureCount == 0 {
			v.term.Counter = e.allocateCounter(v, e.drawCounterStep(v))
		} else {
			v.round.resumedAt = v.cell.findEarliestSendTime(now, acquisitionClass)
		}
		v.term, v.round.isRegistered = paxoslease.BeginAttempt(v.term.Counter), v.hasLostHolder
	}
	if v.isPrepareUnanswered = false; v.contention != nil {
		v.contention.beginAttempt(v.term.Phase)
	}
	e.transmitAttempt(now, v)
}

// allocateCounter returns a counter that exceeds all known ones by step, so that no earlier release or
// acceptance can apply to it (R4).
func (e *Engine) allocateCounter(v *volume, step uint64) uint64 {
	e.counter = max(e.counter, v.claim.MinToken) + step
	return e.counter
}

// transmitAttempt sends the current phase's request to the members that may still vote for it.
func (e *Engine) transmitAttempt(now clock.Instant, v *volume) {
	v.round.resent = 0
	busy := v.getBusyMembers()
	if v.contention != nil {
		v.contention.forgetExpiredBlockers(now)
	}
	answered, isFirst := v.round.voted|v.round.rejected, v.round.sentAt == 0
	interval, maxPause := attemptRetransmitInterval, phaseTimeout+2*maxRoundTrip
	if v.isUrgent(now) {
		interval, maxPause = urgentRetransmitInterval, 0
	} else if v.cell.attempts.inFlightCount >= minBulkSize || v.term.Phase == paxoslease.PhasePreparing {
		interval = v.cell.stretchInterval(now, interval)
	}
	// A member whose record has expired has answered already, and a few attempts cause no backlog.
	if busy != v.getBusyMembers() || !e.burst.isActive(now) {
		maxPause = 0
	}
	if v.round.beginTransmission(now, v.cell, answered, maxPause) {
		// A retransmission that only waits for records to expire does not need the slow members either.
		hasAnswers := v.cell.quorum.HasMajority(v.round.voted | v.getBusyMembers())
		if v.round.skipped = 0; (isFirst || (hasAnswers && !v.isUrgent(now))) && v.reservedGroup == nil && e.isLeaseLong() {
			v.round.skipped = ^v.cell.selectFastMembers(now)
		}
		if isFirst && ((v.followsRelease(now) && v.hasRecentNotice(now)) || v.round.isRegistered) {
			if v.round.skipped = ^e.selectWideMembers(now, v.cell); v.reservedGroup != nil {
				v.round.skipped = ^v.reservedGroup.selectJoinMembers(now, ^v.round.skipped)
			}
		}
		e.sendVoteRequests(now, v, e.selectUsefulMembers(now, v.cell, ^(answered|v.round.skipped)))
	} else {
		interval = attemptRetransmitInterval
	}
	e.timers.set(&v.timer, min(e.computeRetryInstant(now, interval), e.computePhaseDeadline(now, v), v.findFreeInstant()))
}

// isUrgent reports whether the attempt follows a release. It is then not paced, and is retransmitted
// often enough to make P5 likely under loss.
func (v *volume) isUrgent(now clock.Instant) bool {
	return v.followsRelease(now) && v.cell.affordsUrgency(now, &v.cell.attempts)
}

// estimateRoundTrip returns the round trip that the attempt allows for. A handover cannot wait for a slow minority.
func (v *volume) estimateRoundTrip(now clock.Instant) time.Duration {
	if v.isUrgent(now) {
		return v.cell.getUnpacedRoundTrip(now)
	}
	return v.cell.estimateRoundTrip(now)
}

func (v *volume) followsRelease(now clock.Instant) bool {
	c := v.contention
	return c != nil && c.releaseSeenAt != 0 && now.Sub(c.releaseSeenAt) < yieldDuration
}

func (v *volume) hasRecentNotice(now clock.Instant) bool {
	return now.Sub(v.noticedAt) <= yieldDuration
}

// affordsUrgency reports whether few of the operations of l are in flight, and they meet no long queue.
func (c *cell) affordsUrgency(now clock.Instant, l *limiter) bool {
	return l.inFlightCount < minBulkSize && c.getUnpacedRoundTrip(now) <= maxUrgentRoundTrip && !c.uplink.IsBusy(now) && !c.replies.isDraining(now, now)
}

// computePhaseDeadline returns when the current phase gives up. One that is long for the lease could span a whole
// term of a rival, and keep prolonging records that its holder needs.
func (e *Engine) computePhaseDeadline(now clock.Instant, v *volume) clock.Instant {
	roundTrip := min(v.cell.getRoundTrip(), v.estimateRoundTrip(now))
	deadline := v.round.startedAt.Add(min(phaseTimeout+2*roundTrip+3*v.cell.getPacingInterval(now), e.durations.Lease/2))
	if v.term.Phase == paxoslease.PhaseHolding {
		return min(deadline, v.term.Deadline)
	}
	return deadline
}

func (e *Engine) handlePromise(now clock.Instant, v *volume, member int) {
	if v.term.Phase > paxoslease.PhasePreparing || e.message.SentAt < v.round.resumedAt {
		return
	}
	v.round.voted.Add(member)
	if !v.term.AddPromise(v.cell.quorum, member) {
		e.evaluateAttempt(now, v)
		return
	}
	if deferUntil := v.findRivalsDeadline(now); deferUntil > now || v.hasOutdatedPromises() {
		v.term.Phase, v.round.voted = paxoslease.PhasePreparing, 0
		e.retryAttempt(now, v)
		e.timers.set(&v.timer, max(v.timer.at, deferUntil))
		return
	}
	v.round = round{startedAt: now}
	if v.wasRejected {
		e.outbidPrepares(v)
	}
	if v.contention != nil {
		v.contention.busy = 0
	} else if e.vacancy.add(now, e.durations.RenewInterval) >= minVacantCount {
		e.attempts.endProbe()
	}
	e.reserveYoungGroup(now, v)
	e.transmitAttempt(now, v)
}

// findRivalsDeadline returns until when a rival that has just got the acceptances of a minority may need to
// get the others, or 0. A propose before then would split the vote, and its records could outlast the winner's.
func (v *volume) findRivalsDeadline(now clock.Instant) clock.Instant {
	if v.contention == nil {
		return 0
	}
	return min(v.contention.findLastExpiry(), v.contention.blockerSeenAt.Add(attemptRetransmitInterval+2*v.estimateRoundTrip(now)))
}

// hasOutdatedPromises reports whether a rival may have won since the first promises: a higher ballot has
// been accepted, or the attempt waited for a member's restart wait, as its rivals did. The propose would
// then take the members that the winner has not reached yet.
func (v *volume) hasOutdatedPromises() bool {
	if v.contention != nil && slices.ContainsFunc(v.contention.blockers, func(b blocker) bool { return b.members != 0 && b.ballot.Counter >= v.term.Counter }) {
		return true
	}
	return v.round.voted&v.cell.findMembers(func(p *peer) bool { return p.acceptor.votesFrom > v.round.startedAt }) != 0
}

// evaluateAttempt acts on the refusals so far. It also runs for replies that arrive after the
// attempt has ended, because they may show that a majority is free sooner.
func (e *Engine) evaluateAttempt(now clock.Instant, v *volume) {
	refused := v.round.rejected | v.getBusyMembers()
	if refused == 0 {
		return
	}
	e.vacancy = streak{}
	quorum, freeAt := v.cell.quorum, v.findFreeInstant()
	switch {
	case freeAt == clock.Never:
	case v.state == stateAttempting && v.isUrgent(now) && !quorum.IsBlockedBy(refused):
		// After a release, any member that may be free is worth the attempt's retransmissions.
		e.resendVoteRequests(now, v, v.round.skipped)
	default:
		if !quorum.IsBlockedBy(refused) && freeAt > now.Add(imminentExpiry) {
			// The slower members may be free sooner, unless their answers take longer than that.
			timely := v.cell.findMembers(func(p *peer) bool { return now.Add(p.getCurrentDelay(now)) < freeAt })
			if freeAt.Sub(now) < nearExpiry {
				timely &= e.selectWideMembers(now, v.cell)
			}
			e.resendVoteRequests(now, v, v.round.skipped&timely)
		}
		// The answers tell when a majority is free, so a member that seems to be down is not waited for.
		refused |= v.cell.findUnavailableMembers(now) &^ v.round.voted
	}
	switch {
	case v.state == stateWaiting && freeAt != clock.Never:
		e.timers.setNoLaterThan(&v.timer, e.computeTakeoverInstant(now, v, freeAt))
	case v.state == stateHolding && freeAt > now:
		e.timers.setNoLaterThan(&v.timer, freeAt) // The next regular transmission may be too late.
	case v.state != stateAttempting:
	case !quorum.IsBlockedBy(refused) || freeAt <= now.Add(imminentExpiry):
		// A new ballot can win the members that rejected this one, so the silent ones get little time.
		if v.round.rejected != 0 && quorum.HasMajority(v.round.voted|v.round.rejected) {
			freeAt = min(freeAt, now.Add(rejectionGrace+v.cell.getMajorityRoundTrip(now)/4))
		}
		e.timers.setNoLaterThan(&v.timer, freeAt)
	case freeAt != clock.Never:
		e.standBy(now, v, freeAt)
	default:
		e.retryAttempt(now, v)
	}
}

// findUnavailableMembers returns the members that seem to be down, or are in their restart wait.
func (c *cell) findUnavailableMembers(now clock.Instant) paxoslease.MemberSet {
	return c.findMembers(func(p *peer) bool {
		return p.isSilent(now.Add(-p.acceptor.roundTrips.Minimum)) || now < p.acceptor.votesFrom
	})
}

func (e *Engine) handleAttemptTimeout(now clock.Instant, v *volume) {
	refused := v.round.rejected
	if v.term.Phase >= paxoslease.PhaseProposing && v.findFreeInstant() > now.Add(imminentExpiry) {
		refused |= v.getBusyMembers()
	}
	hasAnswers := v.cell.quorum.HasMajority(v.round.voted | refused | v.getBusyMembers())
	// A propose has acceptances to lose, so it goes on for as long as the members that are up can complete it.
	mayComplete := v.term.Phase >= paxoslease.PhaseProposing && !v.cell.quorum.IsBlockedBy(refused|v.cell.findUnavailableMembers(now)&^v.round.voted)
	switch {
	case now >= e.computePhaseDeadline(now, v) && !hasAnswers && e.mayBeQueued(now, v):
		e.timers.set(&v.timer, e.computeRetryInstant(now, attemptRetransmitInterval))
	case now >= e.computePhaseDeadline(now, v) && !hasAnswers:
		e.counters.AttemptTimeouts++
		v.isPrepareUnanswered = v.term.Phase == paxoslease.PhasePreparing && refused|v.getBusyMembers() == 0
		v.cell.observeLoss(now, ^v.round.voted)
		v.cell.attempts.shrinkWindow()
		e.reportSilentCell(now, v.cell)
		e.endAttempt(now, v)
		// The cell is down or overloaded, so the probes of all volumes should share datagrams.
		e.waitUntil(v, e.roundDown(now.Add(e.drawBackoff(now, v)+attemptRetransmitInterval/2), attemptRetransmitInterval))
	case now >= e.computePhaseDeadline(now, v) || (hasAnswers && refused != 0 && (!mayComplete || v.mayRepeatPropose(now))):
		// The silent members may be down, and only a new ballot can win the others.
		e.retryAttempt(now, v)
	default:
		if hasAnswers {
			v.cell.attempts.growWindow() // The cell works, so other volumes need not wait for its slow member.
		}
		e.transmitAttempt(now, v)
	}
}

// endAttempt stops the attempt, if there is one. A ballot that was proposed is released (R6).
func (e *Engine) endAttempt(now clock.Instant, v *volume) {
	v.ticket.finish()
	e.endReservation(now, v)
	if v.term.End() {
		v.round = round{}
		e.beginRelease(now, v, &release{})
	}
}

// buildVoteRequest returns the request that the volume's current phase sends.
func (e *Engine) buildVoteRequest(now clock.Instant, v *volume) wire.Entry {
	request := wire.Entry{Key: v.key, Handle: v.handle, Counter: v.term.Counter, Cell: v.cell.id, Epoch: v.cell.epoch}
	switch v.term.Phase {
	case paxoslease.PhasePreparing:
		request.Kind = wire.KindPrepare
		if v.round.isRegistered {
			request.Flags = wire.FlagWait
		}
	case paxoslease.PhaseProposing:
		request.Kind, request.Duration = wire.KindPropose, e.computeFirstGrant(now, v.cell)
		if v.reservedGroup != nil {
			request.Kind, request.Value = wire.KindProposeInGroup, uint64(v.reservedGroup.id)
		}
	default:
		request.Kind, request.Duration = wire.KindRenew, e.durations.ComputeRenewal(v.term.Deadline.Sub(now))
		if v.state == stateAttempting {
			request.Duration = e.computeExtendedGrant(now, v)
		} else if v.group != nil {
			request.Value = uint64(v.group.id)
		}
	}
	return request
}
