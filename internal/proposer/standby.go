package proposer

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/flowcontrol"
	"github.com/jinhae-cloud/volease/internal/paxoslease"
	"github.com/jinhae-cloud/volease/internal/wire"
)

const (
	// A candidate waits turnDuration, plus up to maxTurnRoundTrip for the network, for each
	// candidate ahead of it, and maxTurnDelay in all.
	turnDuration     = 20 * time.Millisecond
	maxTurnRoundTrip = 150 * time.Millisecond
	maxTurnDelay     = 500 * time.Millisecond
	// expiryTurnDuration replaces the turn after an expiry. Leases expire by the rack, so a turn must
	// outlast the queues of a mass takeover, or the candidates preempt each other.
	expiryTurnDuration = 100 * time.Millisecond
	// transferDelay is the additional time that the candidates leave to a chosen successor.
	transferDelay = 300 * time.Millisecond

	// An attempt waits for records that expire within imminentExpiry, instead of giving up.
	imminentExpiry = 20 * time.Millisecond
	// Beyond nearExpiry clock drift matters, so a standby wakes early and asks again.
	nearExpiry = 500 * time.Millisecond
	// earlyPrepareGrid batches these early prepares across holders. massPrepareGrid replaces it in a mass
	// takeover, where datagrams delay the grants more than the 2% of it that drift can. A narrow link cannot
	// carry its bursts.
	earlyPrepareGrid = 200 * time.Millisecond
	massPrepareGrid  = 4 * earlyPrepareGrid
	// takeoverGrid batches the proposes for the holders that renewed in the same tick slot.
	takeoverGrid    = 4 * time.Millisecond
	expiryAllowance = 50 * time.Microsecond
	// unregisteredPollInterval applies while neither the holder nor the acceptors know the standby.
	unregisteredPollInterval = 400 * time.Millisecond
)

func (v *volume) computeTurnDelay(now clock.Instant) time.Duration {
	if v.position == 0 {
		return 0
	}
	turn := turnDuration + min(3*v.cell.estimateRoundTrip(now), maxTurnRoundTrip)
	if v.position > wire.TransferPositionOffset {
		return transferDelay + min(time.Duration(v.position-wire.TransferPositionOffset)*turn, maxTurnDelay)
	}
	return min(time.Duration(v.position)*turn, maxTurnDelay)
}

// computeTurnAfterDenial returns when to attempt after the expected holder has answered that it does not hold.
// If it has released, the acceptors' notice arrives first, and tells this standby its turn.
func (v *volume) computeTurnAfterDenial(now clock.Instant) clock.Instant {
	return now.Add(wire.NoticeRepeatDelay + turnDuration + v.computeTurnDelay(now))
}

// waitForTurn queues an attempt after the candidates that rank higher have had theirs.
func (e *Engine) waitForTurn(now clock.Instant, v *volume) {
	if delay := v.computeTurnDelay(now); delay > 0 {
		e.waitUntil(v, now.Add(delay))
	} else {
		e.queueAttempt(now, v)
	}
}

// computeTakeoverInstant returns when to prepare, given that a majority is expected to be free at freeAt.
func (e *Engine) computeTakeoverInstant(now clock.Instant, v *volume, freeAt clock.Instant) clock.Instant {
	if v.position > 0 {
		// A later candidate needs no precision, so it prepares once, on a grid.
		delay := max(v.computeTurnDelay(now), min(time.Duration(v.position)*expiryTurnDuration, maxTurnDelay))
		return e.computeRetryInstant(freeAt.Add(delay-expiryTurnDuration/2), expiryTurnDuration)
	}
	if timeLeft := freeAt.Sub(now); timeLeft > nearExpiry+v.contention.prepareLead {
		grid := earlyPrepareGrid
		if e.suspectsManyHolders(now) && v.cell.findMembers((*peer).mayHaveNarrowPath) == 0 {
			grid = massPrepareGrid
		}
		v.contention.prepareLead = grid - earlyPrepareGrid
		return e.roundDown(now.Add(paxoslease.DivideByDrift(timeLeft)-2*imminentExpiry-min(v.cell.getRoundTrip(), maxUrgentRoundTrip)), grid)
	}
	// While a majority is busy, rejections come from the polls of other standbys, which will wait for their turn.
	v.contention.takeoverAt, v.wasRejected = freeAt, false
	return e.roundDown(freeAt.Add(takeoverGrid), takeoverGrid)
}

// mayHaveNarrowPath reports whether the acceptor's latest round trip is possible at 1 Mbit/s.
func (p *peer) mayHaveNarrowPath() bool {
	return p.acceptor.roundTrips.Latest > 2*flowcontrol.MaxWideRoundTrip
}

// isPreparedForTakeover reports whether the attempt may skip its prepare (R12): it is the first
// candidate's, the cell has just become free, and a first grant would leave enough time to renew it.
func (v *volume) isPreparedForTakeover(now clock.Instant) bool {
	if v.position != 0 || v.contention == nil || v.contention.takeoverAt == 0 || v.claim.Try || v.wasRejected {
		return false
	}
	delay := now.Sub(v.contention.takeoverAt)
	return delay >= 0 && delay < nearExpiry && v.cell.isPrompt(now)
}

// standBy ends an attempt that another owner's records block until freeAt.
func (e *Engine) standBy(now clock.Instant, v *volume, freeAt clock.Instant) {
	v.cell.attempts.growWindow()
	if v.claim.Try {
		e.endClaim(now, v.claim, EndHeldElsewhere)
		return
	}
	// The acceptors report a release only if this attempt's prepare registered with them.
	pollAt := e.computeRetryInstant(now.Add(unregisteredPollInterval-earlyPrepareGrid), earlyPrepareGrid)
	if v.round.isRegistered {
		pollAt = max(pollAt, e.ticks.findLastWithin(now, e.durations.Lease*2/3))
	}
	// A poll that meets the expiry would take the lease out of turn.
	if pollAt > freeAt.Add(-2*imminentExpiry) {
		pollAt = clock.Never
	}
	e.endAttempt(now, v)
	e.waitUntil(v, min(e.computeTakeoverInstant(now, v, freeAt), pollAt))
	e.followBlocker(now, v)
	v.hasLostHolder = true
}

// followBlocker asks the owner whose records blocked the attempt whether it holds the lease.
func (e *Engine) followBlocker(now clock.Instant, v *volume) {
	if v.getBusyMembers() == 0 || v.claim.Try {
		return
	}
	at, contact := e.findNextTick(now), v.contention.blockerContact
	// Only the first two candidates register with a successor at once. The acceptors tell the others of a
	// release, so their questions can wait for the tick and share datagrams.
	isNewBlocker := v.holder == nil || v.holder.contact.Node != contact.Node
	if !v.hasLostHolder || (isNewBlocker && v.position <= 1) {
		at, v.followDelay = now, 0
	}
	v.holder = e.findServer(now, contact)
	e.timers.setNoLaterThan(&v.followTimer, at)
}

// handleNotice handles the news that a ballot was released, from its owner or from an acceptor.
func (e *Engine) handleNotice(now clock.Instant, entry *wire.Entry) {
	v := e.volumes.Find(entry.Key)
	if v == nil || v.state == stateHolding || entry.Ballot.Owner == e.config.Incarnation {
		return
	}
	e.counter = max(e.counter, entry.Ballot.Counter)
	// An acceptor also announces ballots that never won.
	isTerm := !e.message.FromAcceptor || entry.Flags&wire.FlagTerm != 0
	hasEndedYield := isTerm && v.updateYield(now, entry.Ballot.Counter)
	if isTerm && v.claim != nil {
		v.getContention().releaseSeenAt = now
	}
	// The release may not have reached the acceptors yet, so the prepare carries it along.
	relayTo := v.cell.getAllMembers()
	if e.uplink.IsBusy(now) && entry.Flags&wire.FlagDeferred == 0 {
		relayTo = 0 // That would more than double the bytes, and a member that needs it will say so.
	}
	if v.claim != nil && !v.getContention().addTombstone(entry.Ballot, relayTo) && !hasEndedYield {
		return
	}
	v.stopRelaying()
	v.noticedAt, v.followDelay = now, 0
	if v.holder != nil && v.holder.contact.Node == wire.GetNodeID(entry.Ballot.Owner) {
		v.holder = nil
	}
	if len(v.watches) > 0 {
		e.expectAnswer(now, v)
		e.scheduleFollowRetry(now, v)
	}
	if entry.Flags&wire.FlagPositioned != 0 && v.claim != nil && !v.claim.Try {
		// An acceptor's notice comes so late that the next standby may have won.
		if v.position = entry.Position; !e.message.FromAcceptor {
			v.contention.takeoverAt = now
		}
	}
	switch v.state {
	case stateAttempting:
		e.relayReleases(now, v)
		// The notice shows that the network delivers now, so the silent members are asked again too.
		e.resendVoteRequests(now, v, ^(v.round.voted | v.round.rejected | v.getBusyMembers()))
	case stateWaiting, stateFollowing:
		// An acceptor also announces the end of each failed attempt, so its notice does not reset the backoff.
		if !e.message.FromAcceptor {
			v.failureCount, v.wasRejected = 0, false
		}
		isOutdated := v.contention.isOutdated(entry.Ballot)
		v.contention.forgetBlockers()
		if isTerm {
			v.cell.attempts.markUrgent()
		}
		e.waitForTurnAfterNotice(now, v, isOutdated)
	default:
	}
}

func (e *Engine) waitForTurnAfterNotice(now clock.Instant, v *volume, isOutdated bool) {
	turnAt := now.Add(v.computeTurnDelay(now))
	if !e.message.FromAcceptor {
		// An earlier candidate whose notice was lost gets that of the acceptors first.
		turnAt = turnAt.Add(wire.NoticeRepeatDelay)
	}
	switch {
	case v.position == 0:
		e.queueAttempt(now, v)
	case v.state == stateWaiting && isOutdated:
		e.timers.setNoLaterThan(&v.timer, turnAt) // Replayed notices must not postpone the turn.
	default:
		e.waitUntil(v, turnAt)
	}
}

// updateStandby applies the outcome of a confirmation to a volume that has a waiting claim.
func (e *Engine) updateStandby(now clock.Instant, v *volume, result *lookupResult) {
	switch {
	case result.isRegistered && (v.state == stateWaiting || v.state == stateFollowing || v.state == stateQueued):
		v.ticket.finish()
		v.state, v.position, v.contention, v.registeredToken = stateFollowing, result.position, nil, result.Token
		v.failureCount, v.wasRejected, v.hasLostHolder, v.yieldUntil, v.inheritance = 0, false, false, 0, nil
		if v.relayedBy != nil {
			e.timers.stop(&v.timer)
		} else {
			// The records outlast ValidUntil, so this is early enough even if no further answer comes.
			e.timers.set(&v.timer, result.ValidUntil)
		}
	case result.Holder != "":
	case v.state == stateFollowing && result.isDenied:
		v.hasLostHolder = true
		e.waitUntil(v, v.computeTurnAfterDenial(now))
	case v.state == stateFollowing:
		v.hasLostHolder = true
		e.queueAttempt(now, v)
	case v.state == stateWaiting && result.isDenied && !v.round.isRegistered:
		e.timers.setNoLaterThan(&v.timer, v.computeTurnAfterDenial(now).Add(e.drawBackoff(now, v)))
	}
}
