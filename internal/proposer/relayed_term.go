package proposer

import (
	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/wire"
)

// relayedTerm is a term in a subscription. It has all that a report needs, because the volume and its
// holder's peer have left the CPU's cache since the last one.
type relayedTerm struct {
	volume *volume
	// soleWatch is set if the volume has exactly one watch.
	soleWatch *Watch
	holder    string
	token     uint64
	// askedAt is that of the direct confirmation.
	askedAt clock.Instant
	hash    wire.KeyHash
	slot    uint16
	// isUnconfirmed is set if the term has been queued for direct confirmation since its holder's last vouch.
	isUnconfirmed bool
}

// updateRelayedWatch must follow every change of v.watches.
func (v *volume) updateRelayedWatch() {
	if v.relayedBy == nil {
		return
	}
	term := &v.relayedBy.terms[v.relayedIndex]
	if term.soleWatch = nil; len(v.watches) == 1 {
		term.soleWatch = v.watches[0]
	}
}

// stopRelaying takes the volume out of its subscription, if it is in one.
func (v *volume) stopRelaying() {
	s := v.relayedBy
	if s == nil {
		return
	}
	last := len(s.terms) - 1
	s.terms[last].volume.relayedIndex = v.relayedIndex
	s.terms[v.relayedIndex] = s.terms[last]
	s.terms[last], s.terms = relayedTerm{}, s.terms[:last]
	v.relayedBy = nil
}

func (e *Engine) applyReport(now clock.Instant, s *subscription, report wire.Report, answer Answer, roundStart clock.Instant) {
	e.retractions.Load(report)
	for index := len(s.terms) - 1; index >= 0; index-- {
		switch term := &s.terms[index]; {
		case e.retractions.Covers(uint32(term.slot), term.hash):
			e.retractTerm(now, term.volume)
		case !report.HasVouched(uint32(term.slot)):
			e.handleMissingVouch(now, term)
		default:
			// The term was held after term.askedAt too, which matters for a watch that is newer than the last clock sample.
			askedAt := max(answer.AskedAt, min(roundStart, term.askedAt))
			e.applyVouch(now, term, Answer{Holder: term.holder, Token: term.token, AskedAt: askedAt, ValidUntil: answer.ValidUntil})
		}
	}
}

func (e *Engine) applyVouch(now clock.Instant, term *relayedTerm, answer Answer) {
	e.counters.RelayedConfirmations++
	if term.isUnconfirmed {
		term.isUnconfirmed = false
		e.cancelDirectConfirmation(term.volume, answer)
	} else if watch := term.soleWatch; watch != nil && answer.AskedAt >= watch.startedAt {
		watch.report(now, answer)
		return
	}
	if e.watchCount == 0 {
		return
	}
	// A watch that began during the round gets no answer from it, and the next round may fail too.
	if term.volume.reportToWatches(now, answer); term.volume.hasWatchSince(answer.AskedAt) {
		e.handleMissingVouch(now, term)
	}
}

// handleMissingVouch handles a round that brought no vouch for term.
func (e *Engine) handleMissingVouch(now clock.Instant, term *relayedTerm) {
	if !term.isUnconfirmed {
		term.isUnconfirmed = true
		e.confirmDirectly(now, term.volume)
	}
}

func (e *Engine) retractTerm(now clock.Instant, v *volume) {
	e.confirmDirectly(now, v)
	v.stopRelaying()
}

func (e *Engine) retractAllTerms(now clock.Instant, s *subscription) {
	for len(s.terms) > 0 {
		e.retractTerm(now, s.terms[len(s.terms)-1].volume)
	}
}

// confirmDirectly asks the holder of a term that the relay has not confirmed.
func (e *Engine) confirmDirectly(now clock.Instant, v *volume) {
	e.timers.set(&v.followTimer, now)
	if v.state == stateFollowing {
		// However long the confirmation takes, the standby asks the cell in time for P4. After a long pause of
		// its own it does so at once, because a new holder may release without knowing of it (P5).
		mayHaveExpiredAt := max(v.relayedBy.confirmedAt, v.relayedBy.terms[v.relayedIndex].askedAt).Add(e.durations.Lease - e.durations.RenewInterval)
		e.timers.setNoLaterThan(&v.timer, min(now.Add(e.durations.Lease/3), max(now, mayHaveExpiredAt)))
	}
}

// cancelDirectConfirmation undoes confirmDirectly and the sampling that may have followed it, if answer
// serves as well. A question that is in flight runs its course.
func (e *Engine) cancelDirectConfirmation(v *volume, answer Answer) {
	isRegistered := v.isStandby() && v.registeredToken == answer.Token && v.contention == nil
	isInFlight := v.isLookingUp && v.followTicket.node.list == nil
	if isServed := isRegistered || (v.claim == nil && len(v.watches) > 0); !isServed || isInFlight || v.hasWatchSince(answer.AskedAt) {
		return
	}
	v.followTicket.finish()
	v.isLookingUp, v.overdueAt = false, 0
	e.timers.stop(&v.followTimer)
	if isRegistered {
		v.ticket.finish()
		v.state, v.round, v.failureCount, v.hasLostHolder = stateFollowing, round{}, 0, false
		e.timers.stop(&v.timer)
	}
}
