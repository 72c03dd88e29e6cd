package proposer

import (
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// maxClaimsForShortFirstGrant is the number of claims above which a mass change can delay a first renewal by most of a
// short first grant: the requests of the other claims are ahead of it, and the members expire as many records at once.
const maxClaimsForShortFirstGrant = 8192

// becomeWaiting sends each member a prepare (S1).
func (p *Proposer) becomeWaiting(now clock.Instant, v *volume, isDemoted bool) {
	v.beginState(stateWaiting, 0)
	v.promised = 0
	v.isContested = false
	v.isDemoted = isDemoted
	v.needsReserves = isDemoted || v.claim.Try
	p.beginCandidacy(now, v)
	p.requester.send(v, v.cell.AllMembers())
	if v.claim.Try {
		p.timers.Set(&v.timer, v.cell.computeReviewTime(now))
	}
}

// proposeIfPromised makes a waiting volume propose once it has a majority of promises (S5).
func (p *Proposer) proposeIfPromised(now clock.Instant, v *volume) {
	switch {
	case v.state != stateWaiting || v.isQueued || !v.cell.Quorum.HasMajority(v.promised):
	case now < v.findEarliestProposeTime():
		p.timers.Set(&v.timer, now.Add(timing.ReviewInterval))
	case v.awaitsSurvey():
	case v.selectAttemptQueue().isFull():
		v.selectAttemptQueue().add(v)
	case v.claim.MinToken > max(MaxMinToken, p.counters.getHighest(v)) || p.counters.getHighest(v) >= paxoslease.MaxCounter:
		p.failClaim(now, v, EndRefused)
	default:
		p.becomeProposing(now, v)
	}
}

func (p *Proposer) becomeProposing(now clock.Instant, v *volume) {
	p.statistics.Attempts++
	p.counters.observe(v, v.claim.MinToken)
	v.beginState(stateProposing, p.counters.draw(v))
	v.giveUpAt = clock.Never
	v.partialSince = now
	v.takeAttemptSlot()
	v.ballot.IsMonitored = v.claim.KeepAliveTimeout > 0
	p.renewer.BeginAttempt(now, &v.ballot, v.cell.Cell, p.usesShortFirstGrant(now, v))
	p.requester.send(v, v.getActiveMembers()|v.promised)
	v.cell.Mark(p.requester.deferredQueue, ^v.getActiveMembers()&^v.promised, v.getHandle())
	p.scheduleAttemptReview(now, v)
}

// usesShortFirstGrant reports whether the attempt of v, if it fails, is to block the other candidates only briefly (S7).
func (p *Proposer) usesShortFirstGrant(now clock.Instant, v *volume) bool {
	return v.isContested && p.claimCount <= maxClaimsForShortFirstGrant && !p.channel.IsOverloaded(now)
}

// raiseBallot continues an attempt with a higher counter. That replaces its records, so it needs no release (R1).
func (p *Proposer) raiseBallot(now clock.Instant, v *volume) {
	if p.counters.getHighest(v) >= paxoslease.MaxCounter {
		p.giveUp(now, v)
		return
	}
	v.beginState(stateProposing, p.counters.draw(v))
	p.renewer.RestartAttempt(now, &v.ballot, p.usesShortFirstGrant(now, v))
	p.requester.send(v, v.cell.AllMembers())
}

// becomeHolding grants the lease of an attempt that has won.
func (p *Proposer) becomeHolding(now clock.Instant, v *volume) {
	p.statistics.Grants++
	p.heldCount++
	p.freeAttemptSlot(v)
	p.timers.Stop(&v.timer)
	p.forgetEndedTerm(v)
	v.demotedUntil = 0
	v.state = stateHolding
	v.claim.KeepAlive(now)
	v.claim.token.Store(v.counter)
	p.renewer.BeginTerm(now, &v.ballot, &v.claim.deadline)
	if v.blocked != 0 {
		p.handleBlockedTerm(now, v)
	}
	v.claim.Listener.OnGranted(now, v.claim)
	p.config.OnTermGranted(now, v.key)
}

// handleBlockedTerm handles another owner's record at a member. That member may have missed a release, which the
// members that have accepted the term can report (S6).
func (p *Proposer) handleBlockedTerm(now clock.Instant, v *volume) {
	p.renewer.RenewIfBlocked(&v.ballot, v.blockedUntil)
	if v.blockedUntil.Sub(now) > timing.UrgentTimeLeft { // The term outlasts a shorter record.
		p.requester.send(v, v.ballot.Attached())
	}
}

// withdraw makes a volume that does not hold idle. The release ends its prepare and its ballot (R6).
func (p *Proposer) withdraw(now clock.Instant, v *volume) {
	if v.state == stateProposing {
		p.freeAttemptSlot(v)
		// S3: the attempt may have occupied the record, which restarts the delays of the other waiters. A single
		// cancellation of an attempt that was not failing is a coincidence, and must not cost the rank.
		v.isDemotionInherited = v.partialSince < v.demotedUntil || v.giveUpAt != clock.Never
		v.demotedUntil = now.Add(timing.MaxBacklogWait)
	}
	if v.state == stateProposing || (v.counter != 0 && (!v.claim.Try || v.claim.isRegistered)) {
		p.releaser.begin(now, v, releasedBallot{}, nil)
	}
	p.becomeIdle(v)
}

// giveUp ends an attempt, and waits behind the other candidates (S5).
func (p *Proposer) giveUp(now clock.Instant, v *volume) {
	p.statistics.AttemptTimeouts++
	if v.claim.Try && now >= v.claim.tryUntil {
		p.failTry(now, v)
		return
	}
	p.withdraw(now, v)
	p.becomeWaiting(now, v, true)
}

// failTry ends a Try claim that is undecided at its timeout.
func (p *Proposer) failTry(now clock.Instant, v *volume) {
	if v.blocked != 0 || v.claim.busyMembers != 0 {
		p.failClaim(now, v, EndHeldElsewhere)
	} else {
		p.failClaim(now, v, EndUnavailable)
	}
}

func (p *Proposer) becomeIdle(v *volume) {
	p.renewer.Leave(&v.ballot)
	p.timers.Stop(&v.timer)
	v.beginState(stateIdle, 0)
	v.isQueued = false // The next claim may belong to another queue.
}

// endTerm ends the held term locally, and only then releases its ballot (R6). target is the standby that is
// to go first, or 0.
func (p *Proposer) endTerm(now clock.Instant, v *volume, target wire.NodeID) {
	claim := v.claim
	claim.Invalidate()
	reason := EndReleased
	released := releasedBallot{flags: claim.getReleaseFlags(), target: target}
	if v.hasExpired(now) {
		p.statistics.Expirations++
		reason = EndExpired
		released.flags = wire.FlagExpired
	}
	p.rememberEndedTerm(now, v, reason)
	// An abandoned term's records are left to expire. Only its remaining waiters are withdrawn.
	var skipped paxoslease.MemberSet
	if now >= claim.Expiry() && claim.isAbandoned {
		skipped = v.accepted &^ v.ballot.GetUndetachedMembers()
	}
	p.releaser.begin(now, v, released, claim)
	if !released.flags.Has(wire.FlagExpired) && target == 0 {
		p.renewer.Release(now, &v.ballot)
	}
	p.heldCount--
	p.becomeIdle(v)
	p.stoppedTerms.updateVolume(v)
	p.config.OnTermEnded(now, v.key)
	p.removeClaim(now, claim, reason)
	claim.Replica.finishPublication(now, ErrNotHeld)
	p.beginClaim(now, v)
	p.releaser.acknowledge(now, v, skipped)
}

// checkTerm ends a held term, or stops or restarts its renewal, as its deadline and the application require.
func (p *Proposer) checkTerm(now clock.Instant, v *volume) {
	switch claim := v.claim; {
	case v.hasExpired(now):
		p.endTerm(now, v, 0)
	case p.hasKeepAliveLapsed:
		p.renewer.StopRenewal(&v.ballot)
		p.timers.Set(&v.timer, claim.Deadline())
	case claim.isAbandoned || !claim.IsHeld(now):
		p.renewer.Detach(&v.ballot)
		p.timers.Set(&v.timer, claim.Deadline())
	case claim.keepAlive.hasLapsed(now, claim.KeepAliveTimeout):
		p.renewer.Detach(&v.ballot)
		p.timers.Set(&v.timer, min(claim.Deadline(), now.Add(timing.ReviewInterval)))
	case !v.ballot.IsGrouped():
		p.timers.Stop(&v.timer)
		p.renewer.RestartRenewal(now, &v.ballot, v.cell.Cell)
	}
	p.stoppedTerms.updateVolume(v)
}

// reevaluateKeepAlive stops or resumes all renewals and candidacies, as the server's keep-alive requires. It
// returns when it must be called again.
func (p *Proposer) reevaluateKeepAlive(now clock.Instant) clock.Instant {
	if p.config.KeepAliveTimeout <= 0 {
		return clock.Never
	}
	if hasLapsed := p.keepAlive.hasLapsed(now, p.config.KeepAliveTimeout); hasLapsed != p.hasKeepAliveLapsed {
		p.hasKeepAliveLapsed = hasLapsed
		p.beginPass(now, func(now clock.Instant, v *volume) {
			if v.state == stateHolding {
				p.checkTerm(now, v)
			} else if v.claim != nil {
				p.withdraw(now, v)
				p.beginClaim(now, v)
			}
		})
	}
	if p.hasKeepAliveLapsed {
		return now.Add(timing.ReviewInterval)
	}
	return clock.Instant(p.keepAlive.lastAt.Load()).Add(p.config.KeepAliveTimeout + 1)
}

// handleTimer reviews a volume whose members have had the time to answer, or whose term is not being renewed.
func (p *Proposer) handleTimer(now clock.Instant, handle uint32) {
	v := p.volumes.FindByHandle(handle)
	// The round trip may have grown since the timer was set.
	reviewAt := v.cell.computeReviewTime(v.partialSince)
	if v.state == stateWaiting && !v.needsReserves && now < reviewAt {
		p.timers.Set(&v.timer, reviewAt)
		return
	}
	switch v.state {
	case stateIdle:
		v.demotedUntil = 0
		p.freeVolumeIfUnused(v)
	case stateWaiting:
		p.reevaluateWait(now, v)
	case stateProposing:
		p.reevaluateAttempt(now, v)
	default:
		p.checkTerm(now, v)
		p.continuePublication(now, v)
	}
}

// reevaluateWait asks the members that have not promised again, which forwards the releases that they may have missed (S6).
func (p *Proposer) reevaluateWait(now clock.Instant, v *volume) {
	switch {
	case v.isForced():
		p.reevaluateSurvey(now, v)
		return
	case !v.claim.Try:
	case now < v.claim.tryUntil:
		p.timers.Set(&v.timer, min(v.claim.tryUntil, v.cell.computeReviewTime(now)))
	default:
		p.failTry(now, v)
		return
	}
	if v.cell.Quorum.HasMajority(v.promised) {
		p.proposeIfPromised(now, v)
	} else if !v.isQueued {
		v.needsReserves = v.needsReserves || v.promised != 0
		p.requester.send(v, allIndexes)
		if v.promised != 0 && v.tombstones.hasReleasedTerm() && p.channel.IsLoaded(now) {
			v.cell.Mark(p.requester.handoverQueue, ^v.promised, v.getHandle())
		}
	}
}

// reevaluateAttempt gives up if a majority is impossible or silent. Time in the send queue is no failure (S5).
func (p *Proposer) reevaluateAttempt(now clock.Instant, v *volume) {
	absent := v.findAbsentMembers()
	p.renewer.UpdateFirstGrant(now, &v.ballot)
	if now >= v.giveUpAt || v.ballot.IsExhausted(now) || v.cell.Quorum.IsBlockedBy(v.outbid|absent) {
		p.giveUp(now, v)
		return
	}
	if now >= v.cell.computeReviewTime(v.partialSince) {
		p.requester.useReserves(v)
		// The next waiter's turn begins, and it may need the members that have accepted.
		if !v.isAlone && v.ballot.Attached() != 0 && v.blocked == 0 && !p.channel.HasBacklog(now) {
			v.giveUpAt = min(v.giveUpAt, max(v.partialSince.Add(v.computeTurnDuration()), v.cell.computeReviewTime(now)))
		}
	}
	if v.cell.Quorum.IsBlockedBy(v.blocked | absent) {
		// Each proposer with a lower ballot gives up first, which may free the members.
		v.giveUpAt = min(v.giveUpAt, v.cell.computeReviewTime(v.cell.computeReviewTime(now)))
	}
	p.scheduleAttemptReview(now, v)
}

// scheduleAttemptReview does not wait for a long round trip, which may be that of a delay that is over.
func (p *Proposer) scheduleAttemptReview(now clock.Instant, v *volume) {
	p.timers.Set(&v.timer, min(v.giveUpAt, v.cell.computeReviewTime(now), now.Add(2*timing.ReviewInterval)))
}
