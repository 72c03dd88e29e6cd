package proposer

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/paxoslease"
	"github.com/jinhae-cloud/volease/internal/transport"
	"github.com/jinhae-cloud/volease/internal/wire"
)

const (
	renewalClass     = transport.ClassRenewal
	acquisitionClass = transport.ClassAcquisition
	lookupClass      = transport.ClassLookup
)

// sendVoteRequests sends the prepare, propose or renewal of v to the given members, each behind
// any release that the member is known or suspected to have missed (R6).
func (e *Engine) sendVoteRequests(now clock.Instant, v *volume, members paxoslease.MemberSet) {
	request, class := e.buildVoteRequest(now, v), acquisitionClass
	if request.Kind == wire.KindRenew {
		class = selectRenewalClass(v.round.sendCount)
	}
	v.round.recordDuration(request.Duration)
	isUrgent := v.isUrgent(now)
	age := now.Sub(v.round.startedAt)
	if v.state == stateAttempting {
		age += time.Duration(v.failureCount) * phaseTimeout
	}
	if e.burst.isActive(now) && (!isUrgent || v.round.sendCount <= 2) {
		members &^= e.findCongestedMembers(now, v.cell, age, v.findLastingRefusals(now))
	}
	for member, p := range v.cell.members {
		isPaused := request.Kind == wire.KindPrepare && now < p.pausedUntil[class]
		if !members.Has(member) || now < p.acceptor.votesFrom || isPaused {
			continue
		}
		if v.contention != nil {
			for _, ballot := range v.contention.takeRelays(member) {
				e.counters.ReleasesRelayed++
				e.send(now, p, class, &wire.Entry{Kind: wire.KindRelayRelease, Key: v.key, Ballot: ballot})
			}
		}
		if e.sendRequest(now, p, class, &request); isUrgent {
			p.acceptor.pacers[class].LimitWait(now)
		} else if request.Kind == wire.KindRenew {
			e.limitRenewalWait(now, p, class, v.term.Deadline, max(v.round.sendCount, 1)-1)
		}
	}
}

// findLastingRefusals returns the members that will not vote for v before even a congested one could.
func (v *volume) findLastingRefusals(now clock.Instant) paxoslease.MemberSet {
	refused := v.round.rejected
	for member, busy := 0, v.getBusyMembers(); busy>>member != 0; member++ {
		if busy.Has(member) && (v.state == stateHolding || v.contention.freeAt[member].Sub(now) > maxRoundTrip) {
			refused.Add(member)
		}
	}
	return refused
}

// selectRenewalClass returns the class for the transmission of a renewal or a release that is the
// sendCount-th. Every third one uses other ports, in case the network drops one flow.
func selectRenewalClass(sendCount uint8) transport.Class {
	if sendCount != 0 && sendCount%3 == 0 {
		return acquisitionClass
	}
	return renewalClass
}

// resendVoteRequests repeats the current request at once, to members whose refusal no longer applies.
func (e *Engine) resendVoteRequests(now clock.Instant, v *volume, members paxoslease.MemberSet) {
	members &^= v.round.resent
	if members == 0 || (v.state != stateAttempting && (v.state != stateHolding || !e.mayRenew(now, v))) {
		return
	}
	v.round.resent |= members
	e.sendVoteRequests(now, v, members)
}

// handleVoteReply handles an acceptor's answer to a prepare, a propose or a renewal.
func (e *Engine) handleVoteReply(now clock.Instant, entry *wire.Entry) {
	v := e.volumes.FindByHandle(entry.Handle)
	if v == nil || v.term.Counter != entry.Counter || v.state == stateUnclaimed || v.state == stateFollowing || v.isSettled {
		return
	}
	member := v.cell.findMember(e.sender)
	if member < 0 {
		return
	}
	if v.round.isSample {
		e.handleSampleReply(now, v, entry)
		return
	}
	switch entry.Kind {
	case wire.KindPromise:
		e.handlePromise(now, v, member)
	case wire.KindAccept:
		e.handleAccept(now, v, member, entry.Duration)
	case wire.KindBusy:
		e.handleBusy(now, v, member, entry)
	case wire.KindTombstone:
		if v.getContention().addTombstone(entry.Ballot, 0) {
			v.contention.releaseSeenAt = now
		}
		e.relayReleases(now, v)
	case wire.KindReject:
		v.round.rejected.Add(member)
		v.wasRejected = true
		e.evaluateAttempt(now, v)
	case wire.KindRefuse:
		if e.observeRefusal(now, entry) {
			e.resendVoteRequests(now, v, 1<<member)
		}
	default:
		e.endpoint.Counters.DroppedForbidden++
	}
}

// observeRefusal records a refusal by the sender, and reports whether to retry at once (R8).
func (e *Engine) observeRefusal(now clock.Instant, entry *wire.Entry) bool {
	refusal := wire.Refusal(entry.Value)
	if state := e.sender.acceptor; refusal == wire.RefusalRestartWait {
		state.votesFrom = max(state.votesFrom, paxoslease.ComputeSupport(e.message.SentAt, entry.Duration))
	} else if refusal != wire.RefusalStaleStamp {
		state.lossyUntil = now.Add(lossyDuration)
	}
	return refusal == wire.RefusalStaleStamp
}
