package proposer

import (
	"slices"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// answer is an entry from a member of its volume's cell.
type answer struct {
	*wire.Entry
	volume *volume
	member int
	header *wire.Header
}

// receiveFromAcceptor handles a reply or a push.
func (p *Proposer) receiveFromAcceptor(now clock.Instant, message *wire.Message) {
	sender := p.sessions.Observe(now, &message.Header)
	if sender == nil {
		return
	}
	p.counters.highest = max(p.counters.highest, message.HighestCounter)
	for message.Next() {
		var v *volume
		switch entry := &message.Entry; entry.Kind {
		case wire.KindGroupAccept, wire.KindGroupRefuse:
			p.renewer.HandleReply(now, sender, &message.Header, entry)
		case wire.KindStandby, wire.KindNoStandby:
			p.standbys.handleAnswer(now, sender, entry)
		case wire.KindPing:
			p.confirmer.handlePing(now, sender, entry)
		case wire.KindCanVote:
			p.confirmer.handleVote(sender, message.SentAt, entry)
		case wire.KindStandbyState, wire.KindTombstone:
			v = p.volumes.Find(entry.Key)
		default:
			v = p.volumes.FindByHandle(entry.Handle)
		}
		if v == nil {
			continue
		}
		p.passes.updateVolume(now, v)
		if member := v.cell.FindMember(sender); member >= 0 {
			p.handleAnswer(now, answer{&message.Entry, v, member, &message.Header})
		}
	}
}

func (p *Proposer) handleAnswer(now clock.Instant, a answer) {
	v := a.volume
	if a.Kind == wire.KindReleased && v.release != nil && a.Counter == v.release.ballot.Counter {
		p.releaser.acknowledge(now, v, 1<<a.member)
	}
	if v.state == stateIdle {
		return
	}
	switch a.Kind {
	case wire.KindTombstone:
		p.handleTombstone(a)
	case wire.KindPromise:
		p.handlePromise(now, a)
	case wire.KindRevoke:
		p.handleRevocation(a)
		p.observeSuccessor(a)
	case wire.KindStandbyState:
		if v.state != stateWaiting {
			v.setStandby(a.member, a.Flags.Has(wire.FlagStandby))
			p.standbys.scheduleRecheck(v)
		}
	default:
		// R4: the answers to an earlier prepare or ballot are ignored.
		if a.Counter == v.counter {
			p.handleVerdict(now, a)
		}
	}
}

func (p *Proposer) handleVerdict(now clock.Instant, a answer) {
	switch a.Kind {
	case wire.KindPrepared:
		p.handlePrepared(now, a)
	case wire.KindAccept:
		p.handleAccept(now, a)
	case wire.KindBusy, wire.KindReject:
		p.handleDenial(now, a)
	case wire.KindRefuse:
		p.handleRefusal(now, a)
	default:
	}
}

func (p *Proposer) handleTombstone(a answer) {
	v := a.volume
	if v.ballot.Attached() == v.cell.AllMembers() {
		return
	}
	if v.tombstones == nil {
		v.tombstones = &tombstoneList{}
	}
	if !v.tombstones.add(releasedBallot{a.Ballot, a.Flags, wire.NodeID(a.Value), slices.Clone(a.Data)}) {
		return
	}
	p.statistics.ReleasesRelayed++
	if v.state != stateWaiting {
		p.requester.send(v, v.blocked)
	} else if v.needsReserves {
		p.requester.send(v, ^v.promised&^(1<<a.member))
	}
}

func (p *Proposer) handlePrepared(now clock.Instant, a answer) {
	v := a.volume
	p.observeSurvey(a)
	v.claim.busyMembers.Remove(a.member)
	if a.Flags.Has(wire.FlagBusy) || (v.claim.isRegistered && !a.Flags.Has(wire.FlagPromised)) {
		v.claim.busyMembers.Add(a.member)
	}
	if a.Flags.Has(wire.FlagReserve) != v.getActiveMembers().Has(a.member) {
		v.answered.Add(a.member)
		v.activeAt.Add(a.member)
	}
	if a.Flags.Has(wire.FlagReserve) {
		v.activeAt.Remove(a.member)
	}
	switch {
	case a.Flags.Has(wire.FlagPromised):
		p.handlePromise(now, a)
	case a.Flags.Has(wire.FlagBusy) && a.Flags.Has(wire.FlagContested):
		p.registerTry(now, a)
	case a.Flags.Has(wire.FlagBusy):
		v.blocked.Add(a.member)
		if v.cell.Quorum.IsBlockedBy(v.blocked) {
			p.failClaim(now, v, EndHeldElsewhere)
		}
	case v.state == stateWaiting && !v.cell.Members[a.member].IsOvertaken():
		v.promised.Remove(a.member) // An earlier promise may have arrived after its revocation.
	}
}

// registerTry makes a Try claim a waiter, for long enough to get its turn (S4, S8).
func (p *Proposer) registerTry(now clock.Instant, a answer) {
	v := a.volume
	if v.state != stateWaiting {
		return
	}
	if v.claim.isRegistered {
		p.requester.send(v, 1<<a.member) // a answers the first prepare, and must not suppress the queued registration.
		return
	}
	v.claim.isRegistered = true
	v.claim.tryUntil = max(v.claim.tryUntil, now.Add(p.sessions.Durations().ComputeRenewal(0)+timing.OtherWaitersDelay))
	p.requester.send(v, allIndexes)
}

func (p *Proposer) handlePromise(now clock.Instant, a answer) {
	v := a.volume
	p.counters.observe(v, a.Value)
	if v.state == stateWaiting && v.cell.FindSilentMembers().Has(a.member) {
		// S5: a push does not show that a propose would arrive. The reply to this prepare repeats the promise.
		p.requester.send(v, 1<<a.member)
		return
	}
	isFirst := v.promised == 0
	hadMajority := v.cell.Quorum.HasMajority(v.promised)
	v.promised.Add(a.member)
	if v.state == stateWaiting {
		v.blocked.Remove(a.member)
		v.isContested = v.isContested || a.Flags.Has(wire.FlagContested)
		v.isAlone = (isFirst || v.isAlone) && a.Flags.Has(wire.FlagAlone)
		v.needsReserves = v.needsReserves || a.Flags.Has(wire.FlagNoBurst)
		if isFirst || v.cell.Quorum.HasMajority(v.promised) != hadMajority {
			v.partialSince = now
			p.timers.SetNoLaterThan(&v.timer, v.cell.computeReviewTime(now))
		}
		p.proposeIfPromised(now, v)
	} else if (a.Flags.Has(wire.FlagUnblocked) || v.refused.Has(a.member)) && !v.ballot.Attached().Has(a.member) {
		p.requester.send(v, 1<<a.member)
	}
}

// handleRevocation asks the member again if it may have sent a newer promise, which it would not repeat.
func (p *Proposer) handleRevocation(a answer) {
	v := a.volume
	if v.state != stateWaiting || !v.promised.Has(a.member) {
		return
	}
	v.promised.Remove(a.member)
	if v.cell.Members[a.member].IsOvertaken() {
		p.requester.send(v, 1<<a.member)
	}
}

func (p *Proposer) handleAccept(now clock.Instant, a answer) {
	v := a.volume
	p.renewer.ObserveAccept(now, &v.ballot, a.member, a.header, a.Entry)
	v.accepted.Add(a.member)
	v.setStandby(a.member, a.Flags.Has(wire.FlagStandby))
	p.standbys.scheduleRecheck(v)
	attached := v.ballot.Attached()
	v.answered |= attached & (1 << a.member)
	v.blocked &^= attached
	if attached == v.cell.AllMembers() {
		v.tombstones = nil
	}
	p.observeGeneration(now, a)
	if v.standbyKnownTo|v.refused|v.blocked == 0 {
		v.ballot.ExtendAttempt(now)
	}
	switch {
	case v.state != stateProposing:
	case v.ballot.IsGrantable(now) && v.isContested && v.blockedUntil.Sub(v.ballot.SupportedUntil()) > timing.ReviewInterval:
		// S7: a term that ends before the blocking record would be lost with any one of its members.
		v.isContested = false
		p.raiseBallot(now, v)
	case v.ballot.IsGrantable(now):
		p.grantIfEligible(now, v)
	case v.cell.Quorum.HasMajority(attached & v.answered):
		p.renewer.UpdateFirstGrant(now, &v.ballot)
		p.requester.send(v, attached) // The first acceptances have too little time left.
	}
}

// handleDenial handles a member that does not accept the ballot. If another owner's record is the cause, the
// member sends a promise once that has ended.
func (p *Proposer) handleDenial(now clock.Instant, a answer) {
	v := a.volume
	// An attempt asks a member again if its acceptance is too old.
	hasAccepted := v.ballot.Attached().Has(a.member) && (v.state == stateHolding || v.answered.Has(a.member))
	if v.state == stateWaiting || hasAccepted {
		return
	}
	v.ballot.ObserveDetached(a.member)
	hadPromised := v.promised.Has(a.member)
	v.promised.Remove(a.member)
	if a.Kind == wire.KindBusy && v.tombstones.covers(a.Ballot) {
		p.requester.useReserves(v)
		p.requester.send(v, 1<<a.member)
		return
	}
	v.answered.Add(a.member)
	v.blocked.Add(a.member)
	if a.Kind == wire.KindReject {
		p.counters.observe(v, a.Value)
	} else {
		v.blockedUntil = max(v.blockedUntil, now.Add(a.Duration))
	}
	p.requester.useReserves(v)
	own := paxoslease.Ballot{Counter: v.counter, Owner: p.config.Owner}
	switch {
	case v.state == stateHolding:
		p.handleBlockedTerm(now, v)
	case a.Kind == wire.KindReject:
		p.raiseBallot(now, v)
	case v.cell.Quorum.IsBlockedBy(v.blocked):
		p.giveUp(now, v) // The competitor has probably won, and needs the other members.
	case a.Ballot.Exceeds(own):
		v.giveUpAt = min(v.giveUpAt, v.cell.computeReviewTime(now))
		p.timers.SetNoLaterThan(&v.timer, v.giveUpAt)
		v.outbid.Add(a.member)
		if v.cell.Quorum.IsBlockedBy(v.outbid | v.findAbsentMembers()) {
			p.giveUp(now, v)
		}
	case hadPromised || v.isContested:
		// The competitor has a lower ballot. If it does not give up first it has won, and needs the other members.
		v.giveUpAt = min(v.giveUpAt, v.cell.computeReviewTime(v.cell.computeReviewTime(now)))
	}
}

func (p *Proposer) handleRefusal(now clock.Instant, a answer) {
	v := a.volume
	switch {
	case v.state == stateWaiting && wire.Refusal(a.Position) == wire.RefusalStaleGeneration: // It may be a push.
		p.handleStaleRefusal(now, a)
	case v.answered.Has(a.member):
	case wire.Refusal(a.Position) == wire.RefusalStaleStamp, v.cell.MayPredateEpoch(a.header.SentAt):
		p.requester.send(v, 1<<a.member)
	case wire.Refusal(a.Position) == wire.RefusalStaleGeneration:
		p.handleStaleRefusal(now, a)
	case v.state == stateWaiting:
		p.timers.SetNoLaterThan(&v.timer, p.sessions.FindNextTick())
	case v.state == stateProposing && !v.claim.Try && wire.Refusal(a.Position) == wire.RefusalSuperseded:
		// S5: SetMap repeats the propose. Giving up would withdraw the waiter, which this epoch cannot register again.
		v.answered.Add(a.member)
		v.giveUpAt = min(v.giveUpAt, now.Add(timing.YieldDuration))
		p.requester.useReserves(v)
	default:
		// A term is sent again when the member answers its group's renewal as a voter.
		v.answered.Add(a.member)
		v.refused.Add(a.member)
		p.renewer.ObserveRefusal(&v.ballot, a.member)
		if wire.Refusal(a.Position) == wire.RefusalRestartWait {
			v.ballot.ObserveDetached(a.member)
		}
		p.requester.useReserves(v)
	}
}
