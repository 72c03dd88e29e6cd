package proposer

import (
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/transport"
	"github.com/jinhae-cloud/volease/internal/wire"
)

// joinTriesPerRelay is how many joins an acceptor may leave unanswered before the next is tried.
const joinTriesPerRelay = 3

// voucher is a holder's side of relayed confirmations (R11). A term is announced when a follower is
// told that the relay speaks for it. Each answer to a challenge then means: every announced term that
// I have not retracted is held now, with at least the challenge's time left.
type voucher struct {
	// relay is the slot from the latest challenge; its Acceptor is 0 before the first.
	relay                   wire.RelayRef
	challengedAt, vouchedAt clock.Instant
	// relayClass is the class of that challenge. A relay accepts joins in it too.
	relayClass transport.Class
	// isForwarding tells that the relay forwards the rounds of other relays.
	isForwarding bool
	// joinCount counts the joins since the last challenge.
	joinCount int
	joinTimer timer

	announced []announcement
	// generation counts all retractions; the latest are in retractions, by generation.
	generation  uint64
	retractions [wire.MaxRetractions]wire.RetractedTerm
}

// announcement repeats the volume's claim, so that a challenge reads one object less per term.
type announcement struct {
	volume   *volume
	claim    *Claim
	audience wire.Audience
}

// announce reports whether the relay speaks for the held term to the sender from now on.
func (e *Engine) announce(now clock.Instant, v *volume) bool {
	if !e.voucher.joinTimer.isSet() {
		e.expectChallenge()
	}
	if e.voucher.relay.Acceptor == 0 || v.claim.Deadline().Sub(now) < wire.ComputeMinVouchedTimeLeft(e.durations.Lease) {
		return false
	}
	if v.announcementPosition == 0 {
		e.voucher.announced = append(e.voucher.announced, announcement{volume: v, claim: v.claim})
		v.announcementPosition = len(e.voucher.announced)
	}
	e.voucher.announced[v.announcementPosition-1].audience |= wire.ComputeAudience(wire.GetNodeID(e.message.Sender))
	return true
}

// retract must be called before an announced term ends.
func (w *voucher) retract(v *volume) {
	if v.announcementPosition == 0 {
		return
	}
	w.retractions[w.generation%wire.MaxRetractions] = wire.RetractedTerm{Hash: wire.HashKey(&v.key), Audience: w.announced[v.announcementPosition-1].audience}
	last := len(w.announced) - 1
	w.announced[last].volume.announcementPosition = v.announcementPosition
	w.announced[v.announcementPosition-1] = w.announced[last]
	w.announced[last], w.announced = announcement{}, w.announced[:last]
	v.announcementPosition = 0
	w.generation++
}

// expectChallenge makes the holder join a relay if the next challenge is overdue.
func (e *Engine) expectChallenge() {
	at := e.voucher.challengedAt
	if at != 0 {
		at = at.Add(e.durations.RenewInterval + e.durations.RenewInterval/30)
	}
	e.timers.set(&e.voucher.joinTimer, at)
}

// joinTimeout is the task of voucher.joinTimer. All holders of a pod try its acceptors in the same
// order, so that a follower needs about one relay per pod.
type joinTimeout struct{}

func (joinTimeout) run(e *Engine, now clock.Instant) {
	w, relays := &e.voucher, e.clusterMap.ListNearbyAcceptors(e.config.Location)
	if e.heldCount == 0 || len(relays) == 0 {
		w.joinCount = 0
		return
	}
	index := w.joinCount / joinTriesPerRelay
	p := e.findAcceptor(relays[index%len(relays)])
	class := lookupClass
	if p.contact.Node == w.relay.Acceptor {
		class = w.relayClass
	}
	e.send(now, p, class, &wire.Entry{Kind: wire.KindJoinRelay, Value: w.generation})
	w.joinCount++
	e.timers.set(&w.joinTimer, now.Add(min(e.durations.RenewInterval/50<<min(index, 4), e.durations.RenewInterval)+2*p.acceptor.roundTrips.Minimum))
}

// acceptsRelay reports whether a challenge from acceptor makes it the holder's relay. An earlier one in the
// order always does: a holder that has moved on during a stall thus returns to where its followers are.
func (e *Engine) acceptsRelay(acceptor wire.NodeID) bool {
	w := &e.voucher
	if acceptor == w.relay.Acceptor || w.joinCount > 0 {
		return true
	}
	relays := e.clusterMap.ListNearbyAcceptors(e.config.Location)
	index := slices.Index(relays, placement.MemberID(acceptor))
	return index >= 0 && index < slices.Index(relays, placement.MemberID(w.relay.Acceptor))
}

// isVouchingTo reports whether this holder has vouched in the latest round of the acceptor p.
func (e *Engine) isVouchingTo(now clock.Instant, p *peer) bool {
	w := &e.voucher
	return w.relay.Acceptor == p.contact.Node && w.vouchedAt == w.challengedAt && e.isWithinLastRound(now, w.vouchedAt)
}

// retractShortTerms retracts the terms that are invalid or have less than minTimeLeft, and reports whether
// the holder can vouch for the rest. It retracts no valid term if many lack a renewal, or if one is about to
// get it, as after a stall: their followers could not return to the relay without asking directly.
func (e *Engine) retractShortTerms(now clock.Instant, minTimeLeft time.Duration) bool {
	w, shortCount := &e.voucher, 0
	for index := len(w.announced) - 1; index >= 0; index-- {
		switch a := w.announced[index]; {
		case !a.claim.IsValid(now):
			w.retract(a.volume)
		case a.claim.Deadline().Sub(now) >= minTimeLeft:
		case e.isRenewalImminent(now, a.volume):
			return false
		default:
			shortCount++
		}
	}
	if shortCount > min(len(w.announced)/2, wire.MaxRetractions) {
		return false
	}
	for index := len(w.announced) - 1; index >= 0 && shortCount > 0; index-- {
		if a := w.announced[index]; a.claim.Deadline().Sub(now) < minTimeLeft {
			w.retract(a.volume)
		}
	}
	return true
}

// isRenewalImminent reports whether the held term's renewal has not had the time to fail.
func (e *Engine) isRenewalImminent(now clock.Instant, v *volume) bool {
	startedAt := v.round.startedAt
	if v.isSettled {
		startedAt = v.group.round.startedAt
	}
	return e.mayRenew(now, v) && (startedAt == 0 || now.Sub(startedAt) < wire.ComputeMaxRoundDuration(e.durations.RenewInterval))
}

func (e *Engine) handleChallenge(now clock.Instant, challenge *wire.Entry, reply *wire.Batch) {
	w := &e.voucher
	isOutdated := challenge.Relay.Incarnation == w.relay.Incarnation && challenge.Relay.Round < w.relay.Round
	if isOutdated || !e.acceptsRelay(challenge.Relay.Acceptor) || challenge.Value > w.generation {
		return
	}
	w.relay, w.relayClass, w.challengedAt, w.joinCount = challenge.Relay, e.message.Class, now, 0
	w.isForwarding = challenge.Flags&wire.FlagForwarding != 0
	canVouch := e.retractShortTerms(now, challenge.Duration)
	if len(w.announced) > 0 {
		e.expectChallenge()
	} else {
		e.timers.stop(&w.joinTimer)
	}
	if !canVouch {
		return
	}
	answer := wire.Entry{Kind: wire.KindVouch, Flags: challenge.Flags & wire.FlagAudiences, Relay: challenge.Relay, Value: w.generation}
	if w.generation-challenge.Value > wire.MaxRetractions {
		answer.Flags = wire.FlagRetractAll
	} else {
		for generation := challenge.Value; generation < w.generation; generation++ {
			answer.Data = w.retractions[generation%wire.MaxRetractions].AppendTo(answer.Data, answer.Flags)
		}
	}
	reply.Header.Stamp.Clock, w.vouchedAt = now, now
	reply.Append(&answer)
}
