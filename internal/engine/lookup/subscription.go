package lookup

import (
	"bytes"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/channel"
	"github.com/jinhae-cloud/volease/internal/engine/lookup/relay"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// subscription holds the watched terms that are registered at one incarnation of a relay (R11).
type subscription struct {
	// ref.Round is the latest round that may have an invalidation before position.
	ref wire.RelayRef
	// position is that of the first invalidation in the relay's log that has not been applied, or 0.
	position uint64
	// advancedAt is when position last changed.
	advancedAt clock.Instant
	// reportedRound is the round of the latest report.
	reportedRound uint64
	// isOverdue is set from a timeout until the next report.
	isOverdue bool
	terms     []relayedTerm
	// report is nil unless the last one has yet to reach some terms.
	report *reportProgress
}

// reportProgress is a report that is applied in steps, each of which is like a late report. A term that moves below
// nextIndex meanwhile misses it, and is then queried.
type reportProgress struct {
	absent    wire.SlotSet
	answer    Answer
	nextIndex int
}

// relayedTerm has all that a report needs, because its volume has left the CPU's cache since the last one.
type relayedTerm struct {
	volume   *watchedVolume
	listener Listener
	holder   *remoteServer
	token    uint64
	// confirmedAt is when the direct confirmation arrived, and answeredAt when the latest of any kind did.
	confirmedAt, answeredAt clock.Instant
	// firstRound is the first round that can invalidate the term.
	firstRound uint64
	hash       wire.KeyHash
	slot       uint16
	// isQueried tells that a report was missing. The next one that confirms the term cancels the query.
	isQueried bool
}

func (v *watchedVolume) unsubscribe() {
	s := v.subscription
	if s == nil {
		return
	}
	last := len(s.terms) - 1
	v.answeredAt = max(v.answeredAt, s.terms[v.termIndex].answeredAt)
	v.subscription = nil
	s.terms[last].volume.termIndex = v.termIndex
	s.terms[v.termIndex] = s.terms[last]
	s.terms = slices.Delete(s.terms, last, last+1)
}

// cannotMissInvalidation reports whether every invalidation of a term that was registered under ref, in answer
// to a question sent at askedAt, is still to be applied, and so is any reuse of its slot.
func (s *subscription) cannotMissInvalidation(ref wire.RelayRef, askedAt clock.Instant) bool {
	return ref.Round > s.ref.Round || (askedAt > s.advancedAt && ref.Round+relay.SlotRetentionRounds >= s.ref.Round)
}

// subscriptionSet applies the relays' reports to the watched terms.
type subscriptionSet struct {
	counters      *Counters
	watches       *watchTable
	link          *relayLink
	subscriptions []*subscription
	// overdueAt is no later than the first instant at which a term has waited too long for a report.
	overdueAt clock.Instant
}

func (set *subscriptionSet) find(ref wire.RelayRef) *subscription {
	for _, s := range set.subscriptions {
		if s.ref.IsSameRelay(ref) {
			return s
		}
	}
	return nil
}

// addTerm leaves the further confirmations of the term of v to the relay that ref names, if that is safe.
func (set *subscriptionSet) addTerm(now clock.Instant, v *watchedVolume, ref wire.RelayRef, askedAt clock.Instant) {
	s := set.find(ref)
	if s == nil {
		s = &subscription{ref: wire.RelayRef{Acceptor: ref.Acceptor, Incarnation: ref.Incarnation}}
		set.subscriptions = append(set.subscriptions, s)
		set.link.poll(now)
	}
	if !s.cannotMissInvalidation(ref, askedAt) {
		return
	}
	term := relayedTerm{
		volume: v, listener: v, holder: v.holder, token: v.token, confirmedAt: now, answeredAt: now,
		firstRound: ref.Round, hash: wire.HashKey(&v.ref.Key), slot: uint16(ref.Slot),
	}
	if len(v.watches) == 1 {
		term.listener = v.watches[0].Listener
	}
	v.subscription = s
	v.termIndex = int32(len(s.terms))
	s.terms = append(s.terms, term)
	set.overdueAt = min(set.overdueAt, now.Add(set.computeReportTimeout(s)))
}

// computeReportTimeout leaves the time for a slow round, or for the holders' move to another relay. It is no longer
// than that move takes, because all watchers of a failed relay must then ask all their holders before an answer is due.
// That query gets the whole watch timeout.
func (set *subscriptionSet) computeReportTimeout(s *subscription) time.Duration {
	interval := set.watches.peers.getRenewInterval()
	if s.isOverdue {
		return interval + timing.RoundTimeout
	}
	return min(interval+2*timing.RoundTimeout+set.link.computePollTimeout(), set.watches.computeOverdueDelay())
}

// appendFetch asks for the report of the subscription at index, if there is one.
func (set *subscriptionSet) appendFetch(index int, batch *wire.Batch) {
	if index < len(set.subscriptions) {
		s := set.subscriptions[index]
		batch.Append(&wire.Entry{Kind: wire.KindFetch, Relay: s.ref, Counter: s.position})
	}
}

func (set *subscriptionSet) handlePage(now clock.Instant, page *wire.Entry) {
	s := set.find(page.Relay)
	if s == nil || page.Value <= s.position {
		return
	}
	hasGap := page.Counter > s.position
	if hasGap && page.Counter != page.Value {
		return // An earlier page is late or lost. Only an empty page tells that the log no longer has it.
	}
	s.position = page.Value
	s.ref.Round = max(s.ref.Round, page.Relay.Round)
	s.advancedAt = now
	if !hasGap && len(page.Data) == 0 {
		return
	}
	var slots wire.SlotSet
	invalidated := map[wire.Invalidation]bool{}
	for invalidation := range page.Invalidations {
		slots.Add(invalidation.Slot)
		invalidated[wire.Invalidation{Slot: invalidation.Slot, Hash: invalidation.Hash}] = true
	}
	if slots.Has(wire.StartSlot) {
		set.restoreWaits(now, s, invalidated)
	}
	for index := len(s.terms) - 1; index >= 0; index-- {
		term := &s.terms[index]
		switch slot := uint32(term.slot); {
		case term.firstRound > page.Relay.Round:
		case hasGap:
			set.watches.handleInvalidated(now, term.volume, true)
		case !slots.Has(slot):
		case invalidated[wire.Invalidation{Slot: slot, Hash: term.hash}]:
			set.watches.handleInvalidated(now, term.volume, false)
		case invalidated[wire.Invalidation{Slot: slot, Hash: wire.AllKeys}]:
			set.watches.handleInvalidated(now, term.volume, true)
		}
	}
}

// restoreWaits registers the terms of s again at the members whose start is in invalidated.
func (set *subscriptionSet) restoreWaits(now clock.Instant, s *subscription, invalidated map[wire.Invalidation]bool) {
	hasStarted := func(member *channel.Peer) bool {
		return invalidated[wire.Invalidation{Slot: wire.StartSlot, Hash: wire.NewStartInvalidation(member.Node).Hash}]
	}
	set.watches.waits.beginScan(now, func(now clock.Instant, v *watchedVolume) {
		if v.subscription == s {
			set.watches.waits.register(now, v, hasStarted)
		}
	})
}

// handleReport confirms the terms whose holders answered in a round that began after askedAt.
func (set *subscriptionSet) handleReport(now clock.Instant, report *wire.Entry, askedAt clock.Instant) {
	s := set.find(report.Relay)
	answer := Answer{AskedAt: askedAt, ValidUntil: paxoslease.ComputeSupport(askedAt, report.Duration)}
	switch {
	case s == nil || report.Relay.Round <= s.reportedRound || askedAt == 0:
	case report.Counter > s.position:
		set.link.poll(now) // Some of its invalidations have not been applied.
	case now >= answer.ValidUntil:
		set.counters.RelayFailures++
	default:
		s.reportedRound = report.Relay.Round
		s.isOverdue = false
		s.report = &reportProgress{absent: slices.Clone(report.Data), answer: answer}
		set.applyReport(now, s)
	}
}

func (set *subscriptionSet) applyReport(now clock.Instant, s *subscription) {
	var unconfirmed []*watchedVolume
	absent, answer, start := s.report.absent, s.report.answer, s.report.nextIndex
	end := min(start+maxWatchesPerStep, len(s.terms))
	if s.report.nextIndex = end; end == len(s.terms) {
		s.report = nil
	}
	for index := start; index < end; index++ {
		switch term := &s.terms[index]; {
		case answer.AskedAt <= term.confirmedAt:
			// The heartbeat may precede the term's registration.
		case !absent.Has(uint32(term.slot)):
			set.confirmTerm(now, term, answer)
		case !term.isQueried:
			unconfirmed = append(unconfirmed, term.markQueried())
		}
	}
	for _, v := range sortByKey(unconfirmed) {
		set.watches.handleAbsent(now, v)
	}
	set.overdueAt = min(set.overdueAt, now) // This finds the next deadline without a wake-up of its own.
}

func (set *subscriptionSet) confirmTerm(now clock.Instant, term *relayedTerm, answer Answer) {
	if term.isQueried {
		term.isQueried = false
		set.watches.resolver.removeWatched(term.volume)
		set.watches.becomeRelayed(term.volume)
	}
	set.counters.RelayedConfirmations++
	answer.Holder = term.holder.name
	answer.ServiceAddress = term.holder.serviceAddress
	answer.Token = term.token
	term.answeredAt = now
	term.listener.OnAnswer(now, answer)
}

func (term *relayedTerm) markQueried() *watchedVolume {
	term.isQueried = true
	term.volume.answeredAt = term.answeredAt
	return term.volume
}

// sortByKey mixes the holders. Adjacent terms are often of one rack, which would take all credit if it is slow.
func sortByKey(volumes []*watchedVolume) []*watchedVolume {
	slices.SortFunc(volumes, func(a, b *watchedVolume) int { return bytes.Compare(a.ref.Key[:], b.ref.Key[:]) })
	return volumes
}

// advance starts queries for the terms whose reports are overdue, and returns when it must be called again.
func (set *subscriptionSet) advance(now clock.Instant) clock.Instant {
	if now < set.overdueAt {
		return set.overdueAt
	}
	set.subscriptions = slices.DeleteFunc(set.subscriptions, func(s *subscription) bool { return len(s.terms) == 0 })
	set.overdueAt = clock.Never
	for _, s := range set.subscriptions {
		if s.report != nil && now < s.report.answer.ValidUntil {
			set.applyReport(now, s)
		} else {
			s.report, set.overdueAt = nil, min(set.overdueAt, set.queryOverdueTerms(now, s))
		}
	}
	return set.overdueAt
}

// queryOverdueTerms returns when the next term of s may be overdue.
func (set *subscriptionSet) queryOverdueTerms(now clock.Instant, s *subscription) clock.Instant {
	timeout := set.computeReportTimeout(s)
	oldest := now
	var overdue []*watchedVolume
	for index := range s.terms {
		switch term := &s.terms[index]; {
		case term.isQueried:
		case now.Sub(term.answeredAt) >= timeout && len(overdue) < maxWatchesPerStep:
			overdue = append(overdue, term.markQueried())
		default:
			oldest = min(oldest, term.answeredAt)
		}
	}
	for _, v := range sortByKey(overdue) {
		set.watches.beginQuery(now, v)
	}
	if len(overdue) > 0 && now < oldest.Add(timeout) { // Otherwise a further step follows.
		s.isOverdue = true
		set.counters.RelayFailures++
	}
	return oldest.Add(timeout)
}
