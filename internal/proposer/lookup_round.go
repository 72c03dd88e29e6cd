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
	// askAllRetry is the retry that asks every member, in case those asked so far missed a new holder.
	askAllRetry   = 3
	maxCandidates = paxoslease.MaxMembers + 1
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

func (e *Engine) beginLookupRound(now clock.Instant, l *lookup) {
	l.node.unlink()
	l.roundNonce = e.nonce + 1
	l.candidates, l.located, l.hasAskedAll, l.recordExpiry, l.retryCount = l.candidates[:0], 0, false, 0, 0
	if contact, found := e.findHint(l); found {
		l.candidates = append(l.candidates, candidate{peer: e.findServer(now, contact)})
	}
	e.transmitLookup(now, l)
}

func (e *Engine) findHint(l *lookup) (wire.Contact, bool) {
	if v := e.volumes[l.key]; v != nil && v.holder != nil {
		return v.holder.contact, true
	}
	return e.hints.find(l.key)
}

// transmitLookup asks every open candidate, and the cell if the candidates may not be enough.
func (e *Engine) transmitLookup(now clock.Instant, l *lookup) {
	hasCandidate, hasResponsiveCandidate := false, false
	for _, c := range l.candidates {
		if !c.hasDenied {
			hasCandidate, hasResponsiveCandidate = true, hasResponsiveCandidate || !c.peer.isUnresponsive(now)
			e.sendConfirm(now, l, c.peer)
		}
	}
	isHolderDown := hasCandidate && !hasResponsiveCandidate
	// A silent holder must not hold up the confirmations of other volumes.
	if l.follower != nil && l.follower.followTicket.isInFlight && (isHolderDown || l.retryCount > 0) {
		l.follower.followTicket.finish()
	}
	// A standby whose holder is silent asks the cell by itself, with a prepare.
	isForStandby := l.follower != nil && l.follower.isStandby() && len(l.waiters) == 1 && now >= l.follower.yieldUntil
	switch {
	case (!hasCandidate && l.retryCount > 0) || (l.retryCount == askAllRetry && !isForStandby && !isHolderDown):
		e.askAllMembers(now, l)
	case !hasCandidate || (!isForStandby && (l.retryCount > 0 || isHolderDown)):
		e.askOneMember(now, l)
	}
	l.retryAt = e.computeRetryInstant(now, e.computeLookupRetryInterval(l, isHolderDown))
	e.timers.set(&l.timer, min(l.retryAt, l.timeoutAt))
}

// computeLookupRetryInterval returns minLookupRetryInterval times a power of two, so that the grids of
// different intervals coincide.
func (e *Engine) computeLookupRetryInterval(l *lookup, isHolderDown bool) time.Duration {
	interval := min(minLookupRetryInterval<<min(l.retryCount, 4), maxLookupRetryInterval)
	if isHolderDown {
		interval = 2 * maxLookupRetryInterval
	}
	// A caller's timeout must still allow several tries, unless all answers are that slow.
	limit := e.lookupLatency.getTimeout()
	if first := &l.waiters[0]; first.listener != nil {
		limit = min(limit, max(first.timeoutAt.Sub(first.startedAt)/8, e.lookupLatency.mean))
	}
	for interval < limit {
		interval *= 2
	}
	return interval
}

func (e *Engine) sendLookupRequest(now clock.Instant, l *lookup, p *peer, request *wire.Entry) {
	if p.admitsLookup(now) {
		e.nonce++
		request.Key, request.Handle, request.Counter = l.key, l.handle, e.nonce
		e.sendRequest(now, p, lookupClass, request)
	}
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

// askOneMember asks a responsive member for a candidate. Each retry moves on to the next member. The
// first choice is the same for all of this engine's lookups in a cell, so that they share datagrams.
func (e *Engine) askOneMember(now clock.Instant, l *lookup) {
	members := l.cell.members
	first := int(e.node%wire.NodeID(len(members))) + l.retryCount
	for offset := range members {
		if p := members[(first+offset)%len(members)]; !p.isUnresponsive(now) {
			e.sendLookupRequest(now, l, p, &wire.Entry{Kind: wire.KindLocate})
			return
		}
	}
	e.askAllMembers(now, l)
}

func (e *Engine) askAllMembers(now clock.Instant, l *lookup) {
	l.hasAskedAll = true
	for member, p := range l.cell.members {
		if !l.located.Has(member) {
			e.sendLookupRequest(now, l, p, &wire.Entry{Kind: wire.KindLocate})
		}
	}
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
	case l.node.list != nil:
		e.timers.set(&l.timer, l.timeoutAt)
	case now < l.retryAt:
		e.timers.set(&l.timer, min(l.retryAt, l.timeoutAt))
	case !l.hasOpenCandidate() && l.cell.quorum.HasMajority(l.located):
		e.denyLookup(now, l)
	case e.hasBacklog():
		// The answer may be among the waiting datagrams.
		l.retryAt = e.computeRetryInstant(now, maxBacklogDeferral)
		e.timers.set(&l.timer, min(l.retryAt, l.timeoutAt))
	default:
		l.retryCount++
		if l.hasOpenCandidate() {
			// A silent candidate can keep the round open for as long as calls overlap. Meanwhile the
			// records change, and a candidate that denied may win.
			l.candidates = slices.DeleteFunc(l.candidates, func(c candidate) bool { return c.hasDenied })
			l.located, l.hasAskedAll = 0, false
		}
		e.transmitLookup(now, l)
	}
}

// denyLookup ends a round in which the cell named nobody who confirmed.
func (e *Engine) denyLookup(now clock.Instant, l *lookup) {
	e.hints.remove(l.key)
	if l.waiters[0].firstNonce > l.roundNonce {
		e.queueLookupRound(now, l)
		return
	}
	result := lookupResult{isDenied: true}
	// No request goes to this process itself, which may have won since the call.
	if v := e.volumes[l.key]; v != nil && v.isHeld(now) {
		result.Answer = e.answerLocally(now, v)
	}
	e.finishLookupRound(now, l, l.roundNonce, &result)
}

// findLookupForReply returns the lookup whose request entry answers, or nil.
func (e *Engine) findLookupForReply(entry *wire.Entry) *lookup {
	l := e.lookupHandles.find(entry.Handle)
	if l == nil || l.node.list != nil || entry.Counter < l.firstNonce || entry.Counter > e.nonce {
		return nil
	}
	return l
}

func (e *Engine) handleLocateReply(now clock.Instant, entry *wire.Entry) {
	l := e.findLookupForReply(entry)
	if l == nil || entry.Counter < l.roundNonce {
		return
	}
	if member := l.cell.findMember(e.sender); member >= 0 {
		l.located.Add(member)
	}
	if entry.Kind == wire.KindLocated {
		l.recordExpiry = now.Add(entry.Duration)
		node := wire.GetNodeID(entry.Ballot.Owner)
		if node != e.node && l.findCandidate(node) < 0 && len(l.candidates) < maxCandidates {
			p := e.findServer(now, wire.Contact{Node: node, Address: entry.Address})
			l.candidates = append(l.candidates, candidate{peer: p})
			e.sendConfirm(now, l, p)
		}
	}
	e.continueWithoutCandidate(now, l)
}

func (e *Engine) continueWithoutCandidate(now clock.Instant, l *lookup) {
	switch {
	case l.hasOpenCandidate():
	case l.located == l.cell.getAllMembers():
		e.denyLookup(now, l)
	case !l.hasAskedAll:
		e.askAllMembers(now, l)
	}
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
