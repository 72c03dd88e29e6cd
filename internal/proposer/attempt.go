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
	// phaseTimeout, plus two round trips, bounds each phase of an attempt.
	phaseTimeout = 300 * time.Millisecond
	// The backoff limit doubles from minBackoff, plus two round trips, to maxBackoff, plus one.
	minBackoff = 4 * time.Millisecond
	maxBackoff = 250 * time.Millisecond
	// After minDuelFailures in a row, up to duelRoundTrips are added, within maxDuelDelay.
	minDuelFailures = 5
	duelRoundTrips  = 8
	maxDuelDelay    = 2 * time.Second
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
	e.counters.Attempts++
	// R4: every attempt has a new counter, so no earlier release or reply can apply to it.
	e.counter = max(e.counter, v.claim.MinToken) + 1
	isAtExpiry := v.hasLostHolder && v.position == 0 && v.failureCount == 0 && v.findFreeInstant() < now.Add(nearExpiry)
	v.state, v.term = stateAttempting, paxoslease.BeginAttempt(e.counter)
	v.round = round{startedAt: now, isRegistered: v.hasLostHolder, isAtExpiry: isAtExpiry}
	if v.isPreparedForTakeover(now) || e.isLikelyVacant(now, v) {
		v.term, v.round.isRegistered = paxoslease.BeginUnprepared(e.counter), false
		e.reserveYoungGroup(now, v)
	}
	if v.contention != nil {
		v.contention.forgetBlockers()
		v.contention.takeoverAt = 0
	}
	e.transmitAttempt(now, v)
}

// transmitAttempt sends the current phase's request to the members that may still vote for it.
func (e *Engine) transmitAttempt(now clock.Instant, v *volume) {
	v.round.resent = 0
	if v.contention != nil {
		v.contention.forgetExpiredBlockers(now)
	}
	answered, isFirst := v.round.voted|v.round.rejected, v.round.sentAt == 0
	if v.round.beginTransmission(now, v.cell, answered) {
		if v.round.skipped = 0; isFirst && v.reservedGroup == nil && e.isLeaseLong() {
			if v.round.skipped = ^v.cell.selectFastMembers(now); v.round.isAtExpiry {
				v.round.skipped = ^e.selectBareMajority(now, v.cell)
			}
		}
		e.sendVoteRequests(now, v, e.selectUsefulMembers(now, v.cell, ^(answered|v.round.skipped)))
	}
	e.timers.set(&v.timer, min(e.computeRetryInstant(now, v.cell.stretchInterval(now, attemptRetransmitInterval)), v.getPhaseDeadline(), v.findFreeInstant()))
}

func (v *volume) getPhaseDeadline() clock.Instant {
	return v.round.startedAt.Add(phaseTimeout + 2*v.cell.getRoundTrip())
}

func (e *Engine) handlePromise(now clock.Instant, v *volume, member int) {
	if v.term.Phase > paxoslease.PhasePreparing {
		return
	}
	v.round.voted.Add(member)
	if !v.term.AddPromise(v.cell.quorum, member) {
		e.evaluateAttempt(now, v)
		return
	}
	if v.hasOutdatedPromises() {
		v.term.Phase, v.round.voted = paxoslease.PhasePreparing, 0
		e.retryAttempt(now, v)
		return
	}
	v.round = round{startedAt: now}
	if v.contention != nil {
		v.contention.busy = 0
	} else if v.cell.vacancy.observeVacant(now) {
		v.cell.attempts.endProbe()
	}
	e.reserveYoungGroup(now, v)
	e.transmitAttempt(now, v)
}

// hasOutdatedPromises reports whether a rival may have won since the first promises: a higher ballot has
// been accepted, or the attempt waited for a member's restart wait, as its rivals did. The propose would
// then take the members that the winner has not reached yet, which it may need to renew a short lease.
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
	v.cell.vacancy = vacancy{}
	quorum, freeAt := v.cell.quorum, v.findFreeInstant()
	if freeAt != clock.Never {
		// The answers tell when a majority is free, so a member that seems to be down is not waited for.
		refused |= v.round.skipped | v.cell.findMembers(func(p *peer) bool { return p.isSilent(now) || now < p.acceptor.votesFrom })&^v.round.voted
	}
	switch {
	case v.state == stateWaiting && freeAt != clock.Never:
		e.timers.setNoLaterThan(&v.timer, e.computeTakeoverInstant(now, v, freeAt))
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

func (e *Engine) handleAttemptTimeout(now clock.Instant, v *volume) {
	refused := v.round.rejected
	if v.term.Phase == paxoslease.PhaseProposing && v.findFreeInstant() > now.Add(imminentExpiry) {
		refused |= v.getBusyMembers()
	}
	hasAnswers := v.cell.quorum.HasMajority(v.round.voted | refused | v.getBusyMembers())
	switch {
	case now >= v.getPhaseDeadline() && !hasAnswers:
		e.counters.AttemptTimeouts++
		v.duelCount = 0
		v.cell.observeLoss(now, ^v.round.voted)
		v.cell.attempts.shrinkWindow()
		e.reportSilentCell(now, v.cell)
		e.endAttempt(now, v)
		// The cell is down or overloaded, so the probes of all volumes should share datagrams.
		e.waitUntil(v, e.roundDown(now.Add(e.drawBackoff(now, v)+attemptRetransmitInterval/2), attemptRetransmitInterval))
	case now >= v.getPhaseDeadline() || (hasAnswers && refused != 0):
		// The silent members may be down, and only a new ballot can win the others.
		e.retryAttempt(now, v)
	default:
		if hasAnswers {
			v.cell.attempts.growWindow() // The cell works, so other volumes need not wait for its slow member.
		}
		e.transmitAttempt(now, v)
	}
}

// retryAttempt gives up an attempt that met a rival, and backs off.
func (e *Engine) retryAttempt(now clock.Instant, v *volume) {
	freeAt, duelDelay := v.findFreeInstant(), e.drawDuelDelay(now, v)
	v.cell.attempts.growWindow()
	e.endAttempt(now, v)
	e.waitUntil(v, min(now.Add(e.drawBackoff(now, v)+duelDelay), freeAt))
	e.followBlocker(now, v)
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

func (e *Engine) drawBackoff(now clock.Instant, v *volume) time.Duration {
	roundTrip := v.cell.findMajorityDelay(now, (*acceptorState).getMinRoundTrip)
	if roundTrip >= maxRoundTrip {
		roundTrip = 0 // No attempt can succeed now, and the next must follow the recovery closely.
	}
	limit := min((minBackoff+2*roundTrip)<<v.failureCount, maxBackoff+roundTrip)
	v.failureCount = min(v.failureCount+1, 8)
	return time.Duration(1 + e.random.Int64N(int64(limit)))
}

// drawDuelDelay spreads candidates that keep preempting each other over several round trips. On a slow
// link, the backoff alone leaves none of them the time to finish both phases.
func (e *Engine) drawDuelDelay(now clock.Instant, v *volume) time.Duration {
	if v.round.rejected == 0 {
		return 0
	}
	if v.duelCount = min(v.duelCount+1, minDuelFailures); v.duelCount < minDuelFailures {
		return 0
	}
	roundTrip := v.cell.findMajorityDelay(now, (*acceptorState).getLatestRoundTrip)
	if roundTrip >= maxRoundTrip {
		return 0
	}
	return time.Duration(e.random.Int64N(1 + int64(min(duelRoundTrips*roundTrip, maxDuelDelay))))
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
		request.Kind, request.Duration = wire.KindPropose, e.computeFirstGrant(now, v)
		if v.reservedGroup != nil {
			request.Kind, request.Value = wire.KindProposeInGroup, uint64(v.reservedGroup.id)
		}
	default:
		request.Kind, request.Duration = wire.KindRenew, e.durations.ComputeRenewal(v.term.Deadline.Sub(now))
		if v.group != nil {
			request.Value = uint64(v.group.id)
		}
	}
	return request
}
