package proposer

import (
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/paxoslease"
	"github.com/jinhae-cloud/volease/internal/wire"
)

const (
	// The interval between a lookup's transmissions doubles from the first bound to the second.
	minLookupRetryInterval = 20 * time.Millisecond
	maxLookupRetryInterval = 80 * time.Millisecond
	// silentHolderRetryInterval applies instead while every candidate is unresponsive.
	silentHolderRetryInterval = 2 * maxLookupRetryInterval
	// A standby without watches asks a holder that has left maxStandbyTransmissions unanswered once per lookup.
	maxStandbyTransmissions = 3
	// askAllRetry is the retry that asks every member, in case those asked so far missed a new holder.
	askAllRetry = 3
	// On long paths, up to maxOverlappingRetries follow each other after overlappingRetryInterval.
	overlappingRetryInterval = 2 * minLookupRetryInterval
	maxOverlappingRetries    = 6
	maxCandidates            = paxoslease.MaxMembers + 1
)

// candidate is a server that may hold the lease.
type candidate struct {
	peer      *peer
	hasDenied bool
}

func (l *lookup) hasOpenCandidate() bool {
	return slices.ContainsFunc(l.candidates, func(c candidate) bool { return !c.hasDenied })
}

func (l *lookup) findCandidate(node wire.NodeID) int {
	return slices.IndexFunc(l.candidates, func(c candidate) bool { return c.peer.contact.Node == node })
}

// beginLookupRound ends the round of l, if any, and begins the next. Calls are queued until Advance, so
// that those which arrive together share the round. A standby or a watch has passed its own window already.
func (e *Engine) beginLookupRound(now clock.Instant, l *lookup) {
	l.roundNonce, l.candidates, l.located, l.hasAskedAll, l.recordExpiry, l.retryCount = 0, l.candidates[:0], 0, false, 0, 0
	first := e.addHintedCandidate(now, l)
	if first == nil {
		first = e.selectFirstMember(now, l.cell)
	}
	if l.follower != nil && !first.defersLookups(now) {
		e.resumeLookup(now, l, first)
	} else {
		e.queueLookup(l, first)
	}
}

// resumeLookup makes the transmission to p for which l has waited.
func (e *Engine) resumeLookup(now clock.Instant, l *lookup, p *peer) {
	l.node.unlink()
	if l.roundNonce == 0 {
		l.roundNonce, l.firstMember = e.nonce+1, e.findFirstMember(l.cell)
		e.transmitLookup(now, l)
		return
	}
	if p.acceptor != nil {
		e.sendLookupRequest(now, l, p, &wire.Entry{Kind: wire.KindLocate})
		return
	}
	e.sendConfirm(now, l, p)
	e.scheduleLookupRetry(now, l, p.isUnresponsive(now))
}

// addCandidate returns the peer for contact, or nil if the round does not need or cannot take it.
func (e *Engine) addCandidate(now clock.Instant, l *lookup, contact wire.Contact) *peer {
	if contact.Node == e.node || l.findCandidate(contact.Node) >= 0 || len(l.candidates) == maxCandidates {
		return nil
	}
	p := e.findServer(now, contact)
	l.candidates = append(l.candidates, candidate{peer: p})
	return p
}

// addHintedCandidate is addCandidate for the likely holder, if one is known.
func (e *Engine) addHintedCandidate(now clock.Instant, l *lookup) *peer {
	if v := e.volumes.Find(l.key); v != nil && v.holder != nil {
		return e.addCandidate(now, l, v.holder.contact)
	}
	if contact, found := e.hints.find(l.key); found {
		return e.addCandidate(now, l, contact)
	}
	return nil
}

// transmitLookup asks every open candidate, and the cell if the candidates may not be enough.
func (e *Engine) transmitLookup(now clock.Instant, l *lookup) {
	isLeftToStandby := l.follower != nil && len(l.waiters) == 1 && l.follower.findsSuccessorByPrepare(now, l.waiters[0].startedAt)
	hasCandidate, hasResponsiveCandidate := false, false
	for _, c := range l.candidates {
		if c.hasDenied {
			continue
		}
		hasCandidate, hasResponsiveCandidate = true, hasResponsiveCandidate || !c.peer.isUnresponsive(now)
		if !isLeftToStandby || (len(l.follower.watches) > 0 && (l.sentAt == 0 || !l.cell.hasUnimpairedPaths(now))) ||
			l.retryCount == 0 || c.peer.unansweredCount < maxStandbyTransmissions {
			e.sendConfirm(now, l, c.peer)
		}
	}
	isHolderDown := hasCandidate && !hasResponsiveCandidate
	// While all holders are slow, a late answer is no sign of a change, and asking the cell would add to the load.
	isSuspect := l.retryCount > 0 && !e.followWindow.isOverloaded(now)
	// A silent holder must not hold up the confirmations of other volumes.
	isLate := isSuspect && e.isAnswerLate(now, l.waiters[0].startedAt, hasCandidate)
	if l.follower != nil && l.follower.followTicket.isInFlight && (isHolderDown || isLate) {
		l.follower.followTicket.finish()
	}
	switch {
	case (!hasCandidate && l.retryCount > 0) || (l.retryCount == askAllRetry && isSuspect && !isLeftToStandby && !isHolderDown):
		e.askAllMembers(now, l)
	case !hasCandidate || (!isLeftToStandby && (isSuspect || isHolderDown)):
		e.askOneMember(now, l)
	}
	e.scheduleLookupRetry(now, l, isHolderDown)
}

func (e *Engine) scheduleLookupRetry(now clock.Instant, l *lookup, isHolderDown bool) {
	switch {
	case isHolderDown || l.retryCount > maxOverlappingRetries || !e.hasLongPaths(now):
		e.setLookupRetry(now, l, e.computeRetryInstant(now, e.computeLookupRetryInterval(now, l, isHolderDown)))
	case l.retryCount == 0:
		e.setLookupRetry(now, l, e.computeRetryInstant(now.Add(e.lookupLatency.GetTimeout()), minLookupRetryInterval))
	default:
		// The timeout has room for only a few round trips, so after a loss the retransmissions overlap.
		e.setLookupRetry(now, l, e.computeRetryInstant(now, overlappingRetryInterval))
	}
}

// hasLongPaths reports whether answers take several retry intervals, and not because of queues.
func (e *Engine) hasLongPaths(now clock.Instant) bool {
	base := e.lookupQueue.baseLatency.getLatest(now)
	return base > overlappingRetryInterval && base <= maxUrgentRoundTrip && e.lookupLatency.GetTimeout() <= 2*base
}

// setLookupRetry schedules the next transmission for at, or for when a silent candidate can have a successor.
func (e *Engine) setLookupRetry(now clock.Instant, l *lookup, at clock.Instant) {
	if successorAt := e.computeSuccessorInstant(l.recordExpiry); l.recordExpiry != 0 && successorAt > now {
		at = min(at, successorAt)
	}
	l.retryAt = at
	e.timers.set(&l.timer, min(l.retryAt, l.timeoutAt))
}

// computeLookupRetryInterval returns minLookupRetryInterval times a power of two, so that the grids of
// different intervals coincide.
func (e *Engine) computeLookupRetryInterval(now clock.Instant, l *lookup, isHolderDown bool) time.Duration {
	interval := min(minLookupRetryInterval<<min(l.retryCount, 4), maxLookupRetryInterval)
	if isHolderDown || l.followsMissingVouch(now) {
		interval = silentHolderRetryInterval
	}
	// The timeout must still allow several tries, unless all answers are that slow. Only calls get them under overload.
	limit := e.lookupLatency.GetTimeout()
	if first := &l.waiters[0]; first.listener != nil || (l.retryCount > 0 && !e.followWindow.isOverloaded(l.sentAt)) {
		limit = min(limit, max(first.timeoutAt.Sub(first.startedAt)/8, e.lookupLatency.Mean))
	}
	for interval < limit {
		interval *= 2
	}
	return interval
}

// followsMissingVouch reports whether l only confirms a term whose holder missed a relay's round, although this
// node loses no datagrams. That holder is down or behind a queue, and all its followers are asking it now.
func (l *lookup) followsMissingVouch(now clock.Instant) bool {
	v := l.follower
	return v != nil && len(l.waiters) == 1 && v.state == stateFollowing && v.relayedBy != nil && v.relayedBy.terms[v.relayedIndex].isUnconfirmed &&
		l.waiters[0].timeoutAt.Sub(now) > silentHolderRetryInterval && l.cell.hasUnimpairedPaths(now)
}

// hasUnimpairedPaths reports whether a majority answers quickly and without loss. A holder's silence is then
// not due to the network as a whole, and retransmissions are unlikely to help.
func (c *cell) hasUnimpairedPaths(now clock.Instant) bool {
	return c.hasReliableMajority(now, allMembers) && c.getUnpacedRoundTrip(now) <= maxExtraDelay
}

func (e *Engine) sendConfirm(now clock.Instant, l *lookup, p *peer) {
	request := wire.Entry{Kind: wire.KindConfirm}
	if v := l.follower; v != nil && v.isStandby() {
		request.Flags, request.Value = wire.FlagStandby|wire.FlagFollow, uint64(v.claim.Rank)
	} else if v != nil {
		request.Flags = wire.FlagFollow
	}
	e.sendLookupRequest(now, l, p, &request)
}

// lookupTimeout is the task of lookup.timer.
type lookupTimeout lookup

func (t *lookupTimeout) run(e *Engine, now clock.Instant) {
	l := (*lookup)(t)
	if now >= l.timeoutAt {
		e.expireWaiters(now, l)
	}
	switch {
	case len(l.waiters) == 0:
		e.freeLookup(l)
	case now < l.retryAt:
		e.timers.set(&l.timer, min(l.retryAt, l.timeoutAt))
	case !l.hasOpenCandidate() && l.cell.quorum.HasMajority(l.located):
		e.denyLookup(now, l)
	case e.lookupQueue.hasBacklog() || e.replies.isDraining(now, l.sentAt) || e.uplink.IsBusy(now) || isOverloadInterval(l.cell.getPacingInterval(now)):
		// The answer may be among the waiting datagrams.
		e.setLookupRetry(now, l, e.computeRetryInstant(now, maxBacklogDeferral))
	default:
		l.node.unlink()
		l.retryCount++
		if l.hasOpenCandidate() {
			// A silent candidate can keep the round open for as long as calls overlap. Meanwhile the
			// records change, and a candidate that denied may win.
			l.candidates = slices.DeleteFunc(l.candidates, func(c candidate) bool { return c.hasDenied })
			l.located, l.hasAskedAll = 0, false
		}
		e.addHintedCandidate(now, l) // A standby's prepare may have found another holder.
		e.transmitLookup(now, l)
	}
}

// denyLookup ends a round in which the cell named nobody who confirmed.
func (e *Engine) denyLookup(now clock.Instant, l *lookup) {
	e.hints.remove(l.key)
	if l.waiters[0].firstNonce > l.roundNonce {
		e.beginLookupRound(now, l)
		return
	}
	result := lookupResult{isDenied: true}
	// No request goes to this process itself, which may have won since the call.
	if v := e.volumes.Find(l.key); v != nil && v.isHeld(now) {
		result.Answer = e.answerLocally(now, v)
	}
	e.finishLookupRound(now, l, l.roundNonce, &result)
}

// findLookupForReply returns the lookup whose request entry answers, or nil.
func (e *Engine) findLookupForReply(entry *wire.Entry) *lookup {
	l := e.lookups.FindByHandle(entry.Handle)
	if l == nil || l.roundNonce == 0 || entry.Counter < l.firstNonce || entry.Counter > e.nonce {
		return nil
	}
	return l
}

func (e *Engine) handleConfirmReply(now clock.Instant, entry *wire.Entry) {
	l := e.findLookupForReply(entry)
	if l == nil {
		return
	}
	index := l.findCandidate(e.sender.contact.Node)
	if entry.Kind == wire.KindNotHeld {
		if index >= 0 && entry.Counter >= l.roundNonce {
			l.candidates[index].hasDenied = true
			e.continueWithoutCandidate(now, l)
		}
		return
	}
	// R9: the time that the holder had left counts from when the question was sent.
	validUntil := paxoslease.ComputeSupport(e.message.SentAt, entry.Duration)
	if validUntil <= now || e.sender.name == "" {
		return
	}
	if l.follower == nil && (index != 0 || l.located != 0) {
		e.hints.store(l.key, e.sender)
	}
	result := lookupResult{
		Answer: Answer{Holder: e.sender.name, Token: entry.Value, AskedAt: e.message.SentAt, ValidUntil: validUntil},
		holder: e.sender, isRegistered: entry.Flags&wire.FlagStandby != 0, position: entry.Position,
	}
	if entry.Kind == wire.KindHeldRelayed {
		result.relay = entry.Relay
	}
	e.finishLookupRound(now, l, entry.Counter, &result)
}
