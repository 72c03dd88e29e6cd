package proposer

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/wire"
)

// A renewal is retransmitted every renewalRetransmitInterval, and more often, down to
// minRetransmitInterval, when the term has too little time left for several tries.
const (
	renewalRetransmitInterval = 200 * time.Millisecond
	minRetransmitInterval     = 50 * time.Millisecond
)

// maxGrowthGrid bounds how long a step of R7 waits for others.
const maxGrowthGrid = 4 * renewalRetransmitInterval

// chooseRenewalGrid halves interval until a term that has timeLeft can afford to wait for it.
func chooseRenewalGrid(interval, timeLeft time.Duration) time.Duration {
	for interval > minRetransmitInterval && 8*interval > timeLeft {
		interval /= 2
	}
	return interval
}

func (e *Engine) computeRetransmitInstant(now clock.Instant, c *cell, deadline clock.Instant) clock.Instant {
	// Only the transmissions that are answered before the deadline count.
	interval := chooseRenewalGrid(c.stretchInterval(now, renewalRetransmitInterval), deadline.Sub(now)-c.getRoundTrip())
	return min(deadline, e.computeRetryInstant(now, interval))
}

// computeLatestRenewal bounds the next renewal. It precedes the next tick only if acceptors held the
// lease for much less than D (R8).
func computeLatestRenewal(now, deadline clock.Instant) clock.Instant {
	return now.Add(deadline.Sub(now) * 2 / 5)
}

// handleAccept counts an acceptance of the volume's ballot (R2).
func (e *Engine) handleAccept(now clock.Instant, v *volume, member int, hold time.Duration) {
	switch {
	case v.state == stateAttempting:
		e.handleAttemptAccept(now, v, member, hold)
		return
	case v.state != stateHolding, v.group != nil && e.message.Class == acquisitionClass && !v.round.isAnsweredBy(&e.message.Header):
		return // A late acceptance of its first grant adds nothing to a term that is in a group.
	case !v.claim.IsValid(now):
		return
	}
	if v.term.AddAcceptance(v.cell.quorum, member, e.message.SentAt, hold, now) {
		e.publishDeadline(v)
	}
	if v.round.isAnsweredBy(&e.message.Header) {
		if v.round.voted.Add(member); v.cell.quorum.HasMajority(v.round.voted) {
			e.counters.Renewals++
			e.finishRound(now, v)
		}
	}
}

func (e *Engine) publishDeadline(v *volume) {
	if e.config.OnDeadline != nil {
		e.config.OnDeadline(v.claim, v.term.Deadline)
	}
	v.claim.deadline.Store(int64(v.term.Deadline))
}

func (e *Engine) grant(now clock.Instant, v *volume) {
	e.counters.Grants++
	e.heldCount++
	v.cell.heldCount++
	e.observeGrant(now)
	v.cell.attempts.growWindow()
	v.state, v.holder, v.yieldUntil = stateHolding, nil, 0
	v.stopRelaying()
	if e.voucher.challengedAt == 0 && !e.voucher.joinTimer.isSet() {
		e.expectChallenge() // The first followers then find a relay already.
	}
	v.claim.KeepAlive(now)
	v.claim.token.Store(v.term.Counter)
	e.publishDeadline(v)
	v.claim.Listener.OnGranted(now, v.claim)
	if len(v.watches) > 0 {
		e.timers.set(&v.followTimer, now)
	}
	e.endReservation(now, v)
	e.finishRound(now, v)
}

// finishRound schedules the next renewal after a majority has accepted.
func (e *Engine) finishRound(now clock.Instant, v *volume) {
	finished := v.round
	v.round = round{}
	v.ticket.finish()
	if finished.duration < e.durations.Lease && e.mayRenew(now, v) {
		e.growTerm(now, v)
		return
	}
	next := max(finished.nextTick, e.findNextTick(finished.startedAt))
	if v.group != nil {
		next = next.Add(e.durations.RenewInterval / 16) // By then the group's renewal should have settled the term.
	}
	e.timers.set(&v.timer, min(next, computeLatestRenewal(now, v.term.Deadline)))
}

// growTerm renews a term whose last D was below the lease duration (R7). It does so at once, unless
// grants are trickling in, as when a rack's volumes expire server by server: the renewals then wait
// for a grid of at most an eighth of the time left, and share datagrams.
func (e *Engine) growTerm(now clock.Instant, v *volume) {
	timeLeft := v.term.Deadline.Sub(now)
	if v.group != nil && v.group.isYoung {
		// The term is attached, and its group takes the steps unless that fails.
		e.timers.set(&v.timer, now.Add(timeLeft/4))
		return
	}
	// The rest of a drain needs a narrow link first (P5).
	if v.group == nil && timeLeft > 3*yieldDuration && e.uplink.IsNarrow(now) && v.followsRelease(now) && v.cell.attempts.getPendingCount() > 0 {
		e.timers.set(&v.timer, e.computeRetryInstant(now.Add(yieldDuration-renewalRetransmitInterval), renewalRetransmitInterval))
		return
	}
	// After failed attempts the vote may have been split, and the term is lost if a member fails while it waits.
	mayWait := v.group == nil && v.failureCount == 0 && (now < e.tricklingUntil || e.uplink.IsBusy(now) || v.cell.getPacingInterval(now) > 0)
	if grid := chooseRenewalGrid(maxGrowthGrid, timeLeft); mayWait && 8*grid <= timeLeft && v.cell.findMajorityDelay(now, (*acceptorState).getLatestRoundTrip) <= timeLeft/8 {
		e.timers.set(&v.timer, e.roundDown(now.Add(grid), grid))
		return
	}
	// The term has little time left, so it bypasses the limiter.
	e.transmitRenewal(now, v)
}

// observeGrant detects grants that are too far apart to share datagrams, yet close enough to be batched.
func (e *Engine) observeGrant(now clock.Instant) {
	const minGap, maxGap = 5 * time.Millisecond, 250 * time.Millisecond
	if gap := now.Sub(e.lastGrantAt); gap > minGap && gap < maxGap {
		e.tricklingUntil = now.Add(maxGap)
	}
	e.lastGrantAt = now
}

// mayRenew reports whether the application still wants the held term and proves that it is alive.
func (e *Engine) mayRenew(now clock.Instant, v *volume) bool {
	claim := v.claim
	return claim.IsValid(now) && !claim.isAbandoned &&
		!claim.keepAlive.hasLapsed(now, claim.KeepAliveTimeout) && !e.keepAlive.hasLapsed(now, e.config.KeepAliveTimeout)
}

func (e *Engine) handleHoldingTimeout(now clock.Instant, v *volume) {
	switch {
	case !v.term.IsHeld(now):
		e.releaseTerm(now, v, 0)
	case e.mayRenew(now, v):
		v.cell.renewals.enqueue(&v.ticket, (*renewalStart)(v))
		e.timers.set(&v.timer, v.term.Deadline)
	default:
		e.suspendRenewal(now, v)
	}
}

func (e *Engine) suspendRenewal(now clock.Instant, v *volume) {
	e.leaveGroup(v)
	v.ticket.finish()
	v.round = round{}
	e.timers.set(&v.timer, min(v.term.Deadline, now.Add(keepAlivePollInterval)))
}

// renewalStart is the task of a volume's ticket in the cell's renewal limiter.
type renewalStart volume

func (t *renewalStart) run(e *Engine, now clock.Instant) {
	v := (*volume)(t)
	if !e.mayRenew(now, v) {
		e.suspendRenewal(now, v)
		return
	}
	if v.round.startedAt == 0 {
		v.contention = nil
	} else {
		e.counters.RenewalRetransmissions++
	}
	e.transmitRenewal(now, v)
}

// transmitRenewal sends the renewal to the members that have not accepted in this round (R5).
func (e *Engine) transmitRenewal(now clock.Instant, v *volume) {
	if v.round.startedAt == 0 {
		v.round = round{startedAt: v.cell.findEarliestSendTime(now, renewalClass), nextTick: e.findNextTick(now)}
	}
	v.round.resent = 0
	if v.group == nil && v.round.voted == 0 && e.durations.ComputeRenewal(v.term.Deadline.Sub(now)) == e.durations.Lease {
		e.joinGroup(now, v)
	}
	members := e.selectRenewalMembers(now, v.cell, &v.round)
	if v.round.sentAt == 0 && v.group == nil && e.isLeaseLong() {
		members = e.selectBareMajority(now, v.cell)
	} else if v.round.sentAt == 0 && e.isLeaseLong() {
		members = v.group.selectJoinMembers(now, e.selectPreferredMembers(now, v))
	}
	if v.round.beginTransmission(now, v.cell, v.round.voted, v.term.Deadline.Sub(now)/8) {
		e.sendVoteRequests(now, v, members)
	}
	e.timers.set(&v.timer, e.computeRetransmitInstant(now, v.cell, v.term.Deadline))
}

// releaseTerm ends the held term locally, and only then releases its ballot (R6), unless it was abandoned.
func (e *Engine) releaseTerm(now clock.Instant, v *volume, flags wire.Flags) {
	e.leaveGroup(v)
	e.voucher.retract(v)
	claim, reason := v.claim, EndReleased
	if !v.term.IsHeld(now) {
		reason = EndExpired
		e.counters.Expirations++
	}
	claim.Invalidate()
	v.term.End()
	v.round = round{}
	e.heldCount--
	v.cell.heldCount--
	if reason == EndReleased {
		v.yieldUntil, v.isReleaseUncontended = now.Add(yieldDuration), false
	}
	// If the term expired, the fault is probably this server's own.
	if reason == EndReleased && flags&wire.FlagTransfer == 0 {
		e.demoteUnresponsiveStandbys(now, v)
	}
	isSilent := reason == EndExpired && claim.isAbandoned
	switch {
	case isSilent:
		v.followers = nil
	case reason == EndExpired:
		// Its standbys have missed its confirmations, and are asking the cell by themselves.
		e.notifyFollowers(now, v, flags)
		e.beginRelease(now, v, &release{claim: claim})
	default:
		e.beginRelease(now, v, &release{claim: claim, contacts: e.notifyFollowers(now, v, flags), flags: flags | wire.FlagTerm})
	}
	if len(v.watches) > 0 {
		v.followDelay = 0
		e.scheduleFollowRetry(now, v)
	}
	if e.endClaim(now, claim, reason); isSilent {
		claim.Listener.OnReleaseComplete(now, claim)
	}
}
