package proposer

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/paxoslease"
	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/wire"
)

// subscription is a follower's side of one relay incarnation (R11). It holds the terms that their
// holders confirmed directly and announced there. Each report confirms again those whose holder
// vouched and did not retract them. Any other term goes back to direct confirmation. Unless it was
// retracted it also stays here until it has that answer, so that under overload the next report can
// replace the confirmations that are still queued.
type subscription struct {
	relay *peer
	// ref.Round is the first round whose retractions have not been applied.
	ref   wire.RelayRef
	terms []relayedTerm
	// startedAt is the send time of the first subscribe. Each subscribe has its send time as its nonce.
	startedAt clock.Instant
	// reportedAt is when the last report was applied, or clock.Never before the first.
	reportedAt clock.Instant
	// confirmedAt is when the last report that came in time was applied, or startedAt.
	confirmedAt clock.Instant
	// reportAge is the time from the start of the last round to its report; it is long under overload.
	reportAge time.Duration
	// isOverdue is set from a timeout until the next report.
	isOverdue bool
	// forwardedAt is when this server's own relay last forwarded a current report, or 0.
	forwardedAt clock.Instant
	parts       wire.ReportAssembler
	timer       timer
	sampler     clockSampler
}

// cannotMissRetraction reports whether every retraction of a term that was announced under ref, in
// answer to a question sent at askedAt, is still to be applied, and so is any reuse of the slot.
func (s *subscription) cannotMissRetraction(ref wire.RelayRef, askedAt clock.Instant) bool {
	return ref.Round >= s.ref.Round || (askedAt >= s.reportedAt && ref.Round+wire.RelayLogRounds >= s.ref.Round)
}

// relayTerm leaves the further confirmations of a term to its holder's relay, if possible.
func (e *Engine) relayTerm(now clock.Instant, v *volume, result *lookupResult) {
	ref := result.relay
	if ref.Acceptor == 0 {
		return
	}
	s := e.subscriptions[ref.Incarnation]
	if s == nil {
		if _, found := e.clusterMap.FindAcceptor(placement.MemberID(ref.Acceptor)); !found {
			return
		}
		s = &subscription{relay: e.findAcceptor(placement.MemberID(ref.Acceptor)), ref: ref, startedAt: now, confirmedAt: now, reportedAt: clock.Never}
		// Other holders may not have had this round's challenge yet.
		s.ref.Round, s.timer.task = max(ref.Round, 1)-1, (*subscriptionTimeout)(s)
		e.subscriptions[ref.Incarnation] = s
		e.subscribe(now, s, e.findForwarder(now, s))
		e.expectReport(now, s)
	}
	if !s.cannotMissRetraction(ref, result.AskedAt) {
		return
	}
	v.relayedBy, v.relayedIndex = s, len(s.terms)
	s.terms = append(s.terms, relayedTerm{volume: v, holder: result.Holder, token: result.Token, askedAt: result.AskedAt, hash: wire.HashKey(&v.key), slot: uint16(ref.Slot)})
	v.updateRelayedWatch()
}

// findForwarder returns this server's own relay if that can forward the reports of s, and otherwise s.relay.
func (e *Engine) findForwarder(now clock.Instant, s *subscription) *peer {
	w := &e.voucher
	if own := e.acceptors[w.relay.Acceptor]; own != nil && w.isForwarding && e.isWithinLastRound(now, w.challengedAt) {
		return own
	}
	return s.relay
}

func (e *Engine) isWithinLastRound(now, at clock.Instant) bool {
	return at != 0 && now.Sub(at) < e.durations.RenewInterval*3/2
}

func (e *Engine) subscribe(now clock.Instant, s *subscription, receiver *peer) {
	e.send(now, receiver, lookupClass, &wire.Entry{Kind: wire.KindSubscribe, Flags: wire.FlagStanding, Relay: s.ref, Counter: uint64(now)})
}

func (e *Engine) expectReport(now clock.Instant, s *subscription) {
	// The jitter spreads the direct confirmations of all followers if the relay has failed.
	interval := e.durations.RenewInterval
	roundDuration := min(wire.ComputeMaxRoundDuration(interval), 2*wire.ComputeQuietPeriod(interval)+max(s.reportAge, 2*e.lookupLatency.GetTimeout()))
	timeout := interval + roundDuration + interval/60 + time.Duration(e.random.Int64N(int64(interval/8)))
	e.timers.set(&s.timer, now.Add(timeout))
}

// subscriptionTimeout is the task of subscription.timer.
type subscriptionTimeout subscription

func (t *subscriptionTimeout) run(e *Engine, now clock.Instant) {
	s := (*subscription)(t)
	e.counters.RelayFailures++
	e.followWindow.observeTimeout(now, s.timer.at, e.durations.RenewInterval)
	if s.isOverdue {
		e.endSubscription(now, s)
		return
	}
	s.isOverdue = true
	for index := range s.terms {
		e.handleMissingVouch(now, &s.terms[index])
	}
	// If the report was lost, the next one needs its log. The forwarder may have failed.
	e.subscribe(now, s, s.relay)
	e.expectReport(now, s)
}

func (e *Engine) endSubscription(now clock.Instant, s *subscription) {
	e.retractAllTerms(now, s)
	e.timers.stop(&s.timer)
	e.timers.stop(&s.sampler.timer)
	delete(e.subscriptions, s.ref.Incarnation)
}

func (e *Engine) handleReport(now clock.Instant, entry *wire.Entry) {
	s := e.subscriptions[entry.Relay.Incarnation]
	if s != nil && entry.Kind == wire.KindForwardedReport && entry.Relay.Round+1 >= s.ref.Round {
		s.forwardedAt = now
	}
	if s == nil || entry.Counter < uint64(s.startedAt) || entry.Relay.Round < s.ref.Round {
		return
	}
	if s.parts.Add(entry, wire.GetMaxReportParts(false)) {
		e.completeReport(now, s, entry)
	}
}

// completeReport handles the report whose last part is entry.
func (e *Engine) completeReport(now clock.Instant, s *subscription, entry *wire.Entry) {
	// A subscription outlasts its terms by one round. Those that were retracted are about to return, and a
	// new subscription's first log would retract them again.
	if len(s.terms) == 0 {
		e.endSubscription(now, s)
		return
	}
	// The round started after the subscribe had waited for Value on the relay's clock. That is after roundStart
	// unless this clock has stopped since, and in any case after the header's stamp. So every holder vouched
	// after askedAt, and its time left counts from then (R9).
	subscribedAt, waited := clock.Instant(entry.Counter), time.Duration(min(entry.Value, uint64(time.Hour)))
	roundStart := paxoslease.ComputeSupport(subscribedAt, waited)
	askedAt := min(roundStart, max(subscribedAt, e.message.Stamp.Clock))
	answer := Answer{AskedAt: askedAt, ValidUntil: paxoslease.ComputeSupport(askedAt, entry.Duration)}
	// A standing subscription's log begins after the last report that was sent, which may have been lost.
	report, isStanding := s.parts.Report, entry.Handle != 0
	hasGap := isStanding && entry.Relay.Round-s.ref.Round >= uint64(entry.Handle)
	switch {
	case !report.IsWellFormed() || hasGap || roundStart > now:
		// A subscription without terms needs no earlier log, so it can continue.
		e.counters.RelayFailures++
		e.retractAllTerms(now, s)
		report = wire.NewReport(0)
	case now >= answer.ValidUntil:
		e.counters.RelayFailures++
		report = report.RemoveVouches()
	default:
		s.confirmedAt = now
	}
	e.applyReport(now, s, report, answer, roundStart)
	s.ref.Round, s.reportedAt, s.reportAge = entry.Relay.Round+1, now, now.Sub(subscribedAt)-waited
	s.isOverdue = false
	e.resubscribeIfDue(now, s, waited, isStanding)
	e.scheduleClockSamples(now, &s.sampler, min(roundStart, now))
	e.expectReport(now, s)
}

// resubscribeIfDue follows a report on a subscribe that had waited for the given time. Subscribing again after
// half of the rounds leaves two tries for the forwarder and two for the relay itself. The subscriptions in the
// rest of the datagram join in, so that they share one in future.
func (e *Engine) resubscribeIfDue(now clock.Instant, s *subscription, waited time.Duration, isStanding bool) {
	switch roundCount := (waited + e.durations.RenewInterval/2) / e.durations.RenewInterval; {
	case !isStanding || (roundCount >= wire.StandingRounds*3/4 && !e.isWithinLastRound(now, s.forwardedAt)):
		e.subscribe(now, s, s.relay)
	case roundCount >= wire.StandingRounds/2 || e.resubscribedAt == now:
		e.resubscribedAt = now
		e.subscribe(now, s, e.findForwarder(now, s))
	}
}
