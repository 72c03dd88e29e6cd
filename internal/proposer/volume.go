package proposer

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/paxoslease"
	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/wire"
)

const (
	// MaxVolumes bounds the volumes that one engine claims or watches.
	MaxVolumes = 1 << 24
	// MaxClaimsPerVolume bounds one engine's concurrent claims for one volume.
	MaxClaimsPerVolume = 64
	// MaxMinTokenLead bounds how far Claim.MinToken may exceed the highest counter seen, so that
	// a wrong value cannot exhaust the counters.
	MaxMinTokenLead = 1 << 48
	// tryTimeout, plus four round trips, is how long a Try claim keeps attempting.
	tryTimeout = 2 * time.Second
)

// state is what a volume does for its first claim.
type state uint8

const (
	stateUnclaimed  state = iota
	stateQueued           // waits for the cell's limiter to start an attempt
	stateAttempting       // prepares or proposes
	stateWaiting          // the timer queues the next attempt
	stateFollowing        // a standby whose holder keeps confirming; it leaves the cell alone
	stateHolding
)

// volume is all that the engine keeps for a claimed or watched volume. It has one Term, so an owner
// has at most one attempt or term per volume (R4).
type volume struct {
	// The fields up to term.Counter share a cache line. They are all that a late reply reads.
	cell  *cell
	claim *Claim
	membership

	state state
	// failureCount counts the attempts that failed in a row.
	failureCount uint8
	// wasRejected is set if a member has rejected a ballot since the last known term, so a rival may be attempting.
	wasRejected bool
	// position is this standby's turn among the candidates.
	position uint8
	// hasLostHolder is set when the holder stopped confirming, so that the acceptors must report its release.
	hasLostHolder bool
	// isPrepareUnanswered is set when the last attempt timed out before it proposed or was rejected.
	isPrepareUnanswered bool
	// isReleaseUncontended is set when the last release completed without a sign of another candidate.
	isReleaseUncontended bool
	term                 paxoslease.Term
	round                round
	key                  placement.VolumeKey
	handle               uint32
	contention           *contention
	timer                timer
	ticket               ticket
	// registeredToken is the term whose holder has confirmed this standby since the last attempt, or 0.
	registeredToken uint64
	// yieldUntil keeps a server that released the lease from taking it back ahead of its standbys.
	yieldUntil clock.Instant

	// followers are the servers and lookup clients to notify when the held term ends.
	followers []follower
	// inheritance is nil unless the previous holder had other standbys.
	inheritance *inheritance
	// announcementPosition is the held term's index in voucher.announced plus one, or 0.
	announcementPosition int
	// reservedGroup is the young group that the attempt's proposes name, or nil.
	reservedGroup *group
	following
}

// round tracks one phase of an attempt, or one renewal, across its retransmissions.
type round struct {
	// nextTick follows the start of a renewal. startedAt may precede the tick, if a batch was open already.
	nextTick clock.Instant
	// startedAt is 0 if no round is in progress.
	startedAt clock.Instant
	// sentAt is the time of the last regular transmission, or 0.
	sentAt clock.Instant
	// resumedAt is the earliest send time of a prepare that repeats an earlier attempt's counter, or 0.
	// The promises for that attempt may be outdated.
	resumedAt clock.Instant
	// duration is the smallest D that the round has sent.
	duration time.Duration
	voted    paxoslease.MemberSet
	rejected paxoslease.MemberSet
	// skipped holds the members that the last regular transmission of an attempt left out.
	skipped paxoslease.MemberSet
	// resent holds the members that got an extra request since the last regular transmission.
	// One each keeps duplicated replies from multiplying requests.
	resent paxoslease.MemberSet
	// sendCount counts the regular transmissions.
	sendCount uint8
	// isRegistered tells that the prepare asks the acceptors to report a release.
	isRegistered bool
	// isRepeated tells that the propose follows a preempted one.
	isRepeated bool
	// isSample tells that the prepare went to one member, only to learn the time left.
	isSample bool
}

func (r *round) recordDuration(duration time.Duration) {
	if r.duration == 0 || duration < r.duration {
		r.duration = duration
	}
}

// isAnsweredBy reports whether an acceptance with header answers the renewal in progress. One of the
// first grant does not, even if both share a send time.
func (r *round) isAnsweredBy(header *wire.Header) bool {
	return r.startedAt != 0 && (header.SentAt > r.startedAt || (header.SentAt == r.startedAt && header.Class == renewalClass))
}

// beginTransmission reports whether a regular transmission is to be made now, and if so records it.
// A backlog postpones it until maxPause after the last one.
func (r *round) beginTransmission(now clock.Instant, c *cell, answered paxoslease.MemberSet, maxPause time.Duration) bool {
	if (r.sentAt == 0 || now.Sub(r.sentAt) < maxPause) && c.isBacklogged(now, r.sentAt, answered) {
		return false
	}
	r.sentAt, r.sendCount = now, r.sendCount+1
	return true
}

// findOrAddVolume returns nil if ref names no cell, or the engine has MaxVolumes.
func (e *Engine) findOrAddVolume(ref placement.VolumeRef) *volume {
	v := e.volumes.Find(ref.Key)
	if v != nil {
		return v
	}
	c := e.findCell(ref.Cell)
	if c == nil || e.volumes.Len() >= MaxVolumes {
		return nil
	}
	v = &volume{key: ref.Key, cell: c}
	v.timer.task, v.followTimer.task = (*volumeTimeout)(v), (*followTimeout)(v)
	v.handle = e.volumes.Add(v)
	return v
}

func (e *Engine) freeVolumeIfUnused(now clock.Instant, v *volume) {
	if v.claim != nil || len(v.watches) > 0 || v.isLookingUp {
		return
	}
	v.stopRelaying()
	e.timers.stop(&v.followTimer)
	if now < v.yieldUntil {
		e.timers.set(&v.timer, v.yieldUntil)
		return
	}
	e.timers.stop(&v.timer)
	e.volumes.Remove(v)
}

// volumeTimeout is the task of volume.timer.
type volumeTimeout volume

func (t *volumeTimeout) run(e *Engine, now clock.Instant) {
	v := (*volume)(t)
	switch v.state {
	case stateUnclaimed:
		e.freeVolumeIfUnused(now, v)
	case stateFollowing:
		e.pollCellUnlessRecovering(now, v)
	case stateQueued, stateWaiting:
		e.queueAttempt(now, v)
	case stateAttempting:
		e.handleAttemptTimeout(now, v)
	case stateHolding:
		e.handleHoldingTimeout(now, v)
	}
}

// Acquire starts claim. Claims for one volume are served one at a time, in order.
func (e *Engine) Acquire(now clock.Instant, claim *Claim) {
	if claim.isInvalid.Load() {
		claim.Listener.OnEnded(now, claim, EndCancelled)
		return
	}
	var v *volume
	if !e.endpoint.IsReadOnly() && claim.MinToken <= min(e.counter+MaxMinTokenLead, paxoslease.MaxCounter/2) {
		v = e.findOrAddVolume(claim.Volume)
	}
	if v == nil {
		claim.Listener.OnEnded(now, claim, EndRefused)
		return
	}
	link, claimCount := &v.claim, 0
	for ; *link != nil; link = &(*link).next {
		claimCount++
	}
	switch {
	case claimCount > 0 && claim.Try:
		claim.Listener.OnEnded(now, claim, EndHeldElsewhere)
	case claimCount >= MaxClaimsPerVolume:
		claim.Listener.OnEnded(now, claim, EndRefused)
	default:
		*link, claim.volume = claim, v
		e.claimCount++
		if claimCount == 0 {
			e.beginClaim(now, v)
		}
	}
}

func (e *Engine) beginClaim(now clock.Instant, v *volume) {
	claim := v.claim
	v.wasRejected, v.isPrepareUnanswered, v.registeredToken = false, false, 0
	v.failureCount, v.position, v.hasLostHolder = 0, min(claim.Rank, wire.TransferPositionOffset), false
	if claim.Try {
		v.position = 0
		claim.tryUntil = now.Add(tryTimeout + 4*v.cell.getRoundTrip())
	} else if !v.endNeedlessYield() && now < v.yieldUntil {
		v.followDelay = 0
		e.scheduleFollowRetry(now, v)
	}
	e.waitForTurn(now, v)
}

// Release ends claim. If it holds the lease, the lease is released; otherwise it is cancelled.
func (e *Engine) Release(now clock.Instant, claim *Claim) {
	v := claim.volume
	switch {
	case v == nil:
	case v.claim == claim && v.state == stateHolding:
		e.releaseTerm(now, v, 0)
	default:
		e.endClaim(now, claim, EndCancelled)
	}
}

// Cancel ends claim unless it has been granted. It may precede Acquire, which then ends the claim.
func (e *Engine) Cancel(now clock.Instant, claim *Claim) {
	if claim.Token() == 0 {
		claim.Invalidate()
		e.Release(now, claim)
	}
}

// Abandon stops renewing claim's term, which then ends at its deadline. It cancels a claim that
// has not been granted.
func (e *Engine) Abandon(now clock.Instant, claim *Claim) {
	e.Cancel(now, claim)
	claim.isAbandoned = true
	if claim.volume != nil {
		e.renewIndividually(now, claim.volume)
	}
}

// endClaim removes claim, whose term, if it had one, has been ended.
func (e *Engine) endClaim(now clock.Instant, claim *Claim, reason EndReason) {
	v := claim.volume
	wasFirst := v.claim == claim
	link := &v.claim
	for *link != claim {
		link = &(*link).next
	}
	*link, claim.next, claim.volume = claim.next, nil, nil
	e.claimCount--
	claim.Listener.OnEnded(now, claim, reason)
	if !wasFirst {
		return
	}
	if reason == EndCancelled && v.holder != nil && v.claim == nil {
		e.send(now, v.holder, lookupClass, &wire.Entry{Kind: wire.KindWithdraw, Key: v.key})
		v.noticedAt = now.Add(time.Nanosecond) // This undoes the registration that a pending answer reports.
	}
	e.endAttempt(now, v)
	e.timers.stop(&v.timer)
	v.state, v.contention = stateUnclaimed, nil
	if v.claim != nil {
		e.beginClaim(now, v)
	}
	e.freeVolumeIfUnused(now, v)
}
