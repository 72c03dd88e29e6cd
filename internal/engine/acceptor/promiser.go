package acceptor

import (
	"slices"

	"github.com/jinhae-cloud/volease/internal/engine/channel"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/support/timer"
)

const (
	// maxReportedTombstones bounds the tombstones that accompany a promise; the newest go first.
	maxReportedTombstones = 3
	// A push has tombstones only in its first maxPushedTombstoneSize bytes, because each takes the room of ten
	// promises. A waiter that needs the others asks again (S6).
	maxPushedTombstoneSize = 256
)

// promiser decides which waiters of a free record have a promise, and tells them (S2 to S4).
type promiser struct {
	store    *store
	sessions *sessionTable
	waiters  *waiterTable
	voter    *voter
	// The promises after a release go first, because P5 allows them a fifth of the time of P4.
	handoverQueue, sendQueue *channel.SendQueue
	// lastTurnQueue has all promises from maxSpacedTurn on. It overdraws the window, which crashed waiters could fill.
	lastTurnQueue *channel.SendQueue
	// successorQueue has the reports of reportSuccessor, for which nothing waits.
	successorQueue *channel.SendQueue
	vacancies      sparseArray[vacancy]
	timers         timer.Heap[recordID]

	promises burstDetector
	ordered  []orderedWaiter
}

// findVacancy returns the vacancy of c, or nil.
func (p *promiser) findVacancy(c *cursor) *vacancy {
	if c.slot == nil || c.slot.state&stateVacancy == 0 {
		return nil
	}
	return p.vacancies.get(c.id)
}

func (p *promiser) findOrAddVacancy(c *cursor) *vacancy {
	if v := p.findVacancy(c); v != nil {
		return v
	}
	c.slot.state |= stateVacancy
	v := p.vacancies.add(c.id)
	v.timer.Value = c.id
	return v
}

// dropFinishedVacancy frees the vacancy of c once no waiter depends on it.
func (p *promiser) dropFinishedVacancy(now clock.Instant, c *cursor) {
	v := p.findVacancy(c)
	if v != nil && !v.timer.IsSet() && now >= v.yieldUntil && (c.IsLive(now) || c.slot.firstWaiter == 0) {
		p.dropVacancy(c)
	}
}

// dropVacancy frees the vacancy of c, whose timer must be stopped.
func (p *promiser) dropVacancy(c *cursor) {
	p.vacancies.remove(c.id)
	c.slot.state &^= stateVacancy
}

// endTerm records that the term of ballot is over, unless a later one is. Earlier failures then no longer count.
func (p *promiser) endTerm(c *cursor, ballot paxoslease.Ballot, target wire.NodeID, yieldUntil clock.Instant) {
	v := p.findOrAddVacancy(c)
	// A record may expire here, be restored by its holder (R5), and then be released.
	isFirstRelease := ballot.Counter == v.lastTerm.Counter && yieldUntil != 0 && v.yieldUntil == 0
	if ballot.Counter <= v.lastTerm.Counter && !isFirstRelease {
		return
	}
	v.lastTerm = ballot
	v.target = target
	v.yieldUntil = yieldUntil
	v.releaser = ""
	if owner := p.sessions.open[ballot.Owner]; owner != nil {
		v.releaser = owner.name
	}
	const unprovenGrant = stateOverhang | stateUnrenewed
	p.endAttempt(c, ballot.Owner)
	p.endDemotions(c, c.slot.state&unprovenGrant == unprovenGrant, target)
}

// endDemotions makes the demoted waiters of c standbys (S3). With mayEndAttempt, the ballot that has ended may have
// had no grant, and only target is affected: otherwise two failing candidates would alternate ahead of the others.
func (p *promiser) endDemotions(c *cursor, mayEndAttempt bool, target wire.NodeID) {
	for _, id := range p.waiters.list(c.slot) {
		w := p.waiters.get(id)
		isAffected := !mayEndAttempt || p.waiters.getSession(id).getNode() == target
		if w.kind == waiterDemoted && isAffected {
			w.kind = waiterStandby
		}
		if w.kind == waiterDemotedSoleCopy && isAffected {
			w.kind = waiterSoleCopy
		}
	}
}

// endAttempt ends the demotion of a sole copy once the accepted ballot of another owner has ended (S3). Each new
// claim of the stale copy is undemoted, and would otherwise precede it again.
func (p *promiser) endAttempt(c *cursor, owner paxoslease.Owner) {
	for _, id := range p.waiters.list(c.slot) {
		if w := p.waiters.get(id); w.kind == waiterDemotedSoleCopy && p.waiters.getSession(id).owner != owner {
			w.kind = waiterSoleCopy
		}
	}
}

func (p *promiser) reevaluateByID(now clock.Instant, id recordID) {
	var c cursor
	if p.store.loadByID(id, &c) {
		p.reevaluate(now, &c, 0)
	}
}

// reevaluate must follow every change of c or its waiters. The promise for the waiter requester is not
// pushed, because the caller puts it into a reply.
func (p *promiser) reevaluate(now clock.Instant, c *cursor, requester waiterID) {
	switch {
	case c.slot.firstWaiter == 0:
		p.closeVacancy(c)
		if v := p.findVacancy(c); v != nil && v.lastTerm.Counter == 0 {
			p.dropVacancy(c) // It holds nothing that a further attempt would need.
		}
	case c.IsLive(now):
		p.closeVacancy(c)
		if p.store.getGroup(c.slot) == nil {
			p.timers.Set(&p.findOrAddVacancy(c).timer, c.Expiry)
		}
	case p.voter.mayVote(now, p.waiters.get(c.slot.firstWaiter).cell):
		if c.Expiry != 0 {
			p.endTerm(c, c.Accepted, 0, 0)
		}
		p.promiseDueWaiters(now, c, requester)
	}
}

// closeVacancy revokes the promises of c and resets the delays of S4.
func (p *promiser) closeVacancy(c *cursor) {
	v := p.findVacancy(c)
	if v == nil {
		return
	}
	v.freeAt = 0
	v.offeredAt = 0
	p.timers.Stop(&v.timer)
	p.revokePromises(c)
}

func (p *promiser) revokePromises(c *cursor) {
	for _, id := range p.waiters.list(c.slot) {
		w := p.waiters.get(id)
		if w.offer != offerNone && w.getsPushes() {
			p.sendQueue.Mark(p.waiters.getSession(id).peer, uint32(id))
		}
		w.offer = offerNone
	}
}

// refuseTries ends the wait of the other owners' tries once a ballot occupies c, so that no try is a standby (S8).
func (p *promiser) refuseTries(c *cursor) {
	for _, id := range p.waiters.list(c.slot) {
		if w := p.waiters.get(id); w.flags.Has(flagTry) && p.waiters.isStandby(c, id) {
			w.kind, w.offer = waiterStale, offerNone
			p.sendQueue.Mark(p.waiters.getSession(id).peer, uint32(id))
		}
	}
}

// reportSuccessor tells the waiters that have reported a last term that another owner's ballot occupies c (S3).
func (p *promiser) reportSuccessor(now clock.Instant, c *cursor) {
	for _, id := range p.waiters.list(c.slot) {
		if w := p.waiters.get(id); w.flags.Has(wire.FlagLastHolder) && c.IsLive(now) && p.waiters.isStandby(c, id) {
			w.flags = w.flags&^wire.FlagLastHolder | flagSucceeded
			p.successorQueue.Mark(p.waiters.getSession(id).peer, uint32(id))
		}
	}
}

// sortWaiters returns the waiters of c in the order of S3. The result is valid until the next call.
func (p *promiser) sortWaiters(now clock.Instant, c *cursor, v *vacancy) []orderedWaiter {
	p.ordered = p.ordered[:0]
	for _, id := range p.waiters.list(c.slot) {
		s := p.waiters.getSession(id)
		p.ordered = append(p.ordered, v.computeOrder(now, id, p.waiters.get(id), s, p.sessions.isLive(now, s)))
	}
	slices.SortFunc(p.ordered, compareWaiters)
	return p.ordered
}

func (p *promiser) promiseDueWaiters(now clock.Instant, c *cursor, requester waiterID) {
	v := p.findOrAddVacancy(c)
	ordered := p.sortWaiters(now, c, v)
	if len(ordered) == 0 {
		p.closeVacancy(c)
		return
	}
	// Candidates that ask together reach the members in different orders. Only the first of S3 keeps its promises.
	// freeAt and offeredAt remain, or a first waiter that registers repeatedly would starve the others.
	if ordered[0].id == requester {
		p.revokePromises(c)
	}
	if v.freeAt == 0 {
		v.freeAt = now
	}
	p.timers.Stop(&v.timer)
	// After a restart, one of the waiters is the unknown last holder. That does not apply to candidates that are still arriving.
	maxUncontestedCount := 1
	if v.lastTerm.Counter == 0 && requester == 0 {
		maxUncontestedCount = 2
	}
	candidateCount, offerCount := 0, 0
	hasFailedAttempt := false
	for _, candidate := range ordered {
		if p.waiters.get(candidate.id).offer != offerNone {
			offerCount++
		}
		hasFailedAttempt = hasFailedAttempt || candidate.tier == tierDemoted
		if candidate.tier != tierSilent && candidate.node != wire.GetNodeID(v.lastTerm.Owner) {
			candidateCount++
		}
	}
	v.first = ordered[0].id
	offeredAt := p.findOfferTime(now, v, ordered[0])
	// A record that outlived its holder's deadline (R7) leaves P4 little time for delays, or a first grant that fails.
	// A failed attempt leaves P5 little time.
	isLate := c.slot.state&stateOverhang != 0
	if isLate || hasFailedAttempt {
		offeredAt = offeredAt.Add(-timing.SecondWaiterDelay / 2)
	}
	for position, candidate := range ordered {
		w := p.waiters.get(candidate.id)
		if w.offer != offerNone {
			continue
		}
		// A waiter that has a promise keeps its turn if it falls back in the order, or two turns would coincide.
		turn := offerCount
		if position == 0 {
			turn = 0
		}
		offerCount++
		promiseAt := v.computePromiseTime(turn, candidate, w.rank, offeredAt)
		if now >= promiseAt && position > 0 && candidate.tier == tierLastHolder {
			promiseAt = p.computeLastHolderReview(now)
		}
		if now < promiseAt {
			p.timers.SetNoLaterThan(&v.timer, max(min(promiseAt, p.findReportReview(now, c, v)), v.computeEarliestReview(offeredAt)))
		} else {
			isContested := candidateCount > maxUncontestedCount || isLate
			isAlone := position == 0 && (len(ordered) == 1 || ordered[1].tier == tierSilent)
			w.flags &^= wire.FlagContested | wire.FlagAlone
			w.flags |= wire.FlagContested.If(isContested) | wire.FlagAlone.If(isAlone)
			p.promise(now, c, candidate, turn, candidate.id != requester)
		}
	}
}

// findReportReview returns when to check for the report of a first waiter that has failed with or shortly after the holder (F5), or
// clock.Never. The next waiter then need not wait for its turn.
func (p *promiser) findReportReview(now clock.Instant, c *cursor, v *vacancy) clock.Instant {
	reviewAt := v.freeAt.Add(timing.BeaconPeriod + timing.MaxBeaconDelay)
	if now >= reviewAt {
		reviewAt = now.Add(timing.BeaconPeriod)
	}
	if reviewAt < v.freeAt.Add(timing.SecondWaiterDelay) && p.store.hasExpiredEarly(c) {
		return reviewAt
	}
	return clock.Never
}

// computeLastHolderReview postpones the turn of a last holder behind a live standby until MaxBacklogWait after the
// restart wait (S4). The members that kept running have promised both, so this member's turn alone would decide.
// The reviews in between detect a standby that has become silent.
func (p *promiser) computeLastHolderReview(now clock.Instant) clock.Instant {
	return min(p.voter.gate.ComputeWaitEnd().Add(timing.MaxBacklogWait), now.Add(timing.SecondWaiterDelay/2))
}

// findOfferTime returns since when a first waiter can act on its promise. Time in this node's send
// queue or in its own does not count, up to a limit, unless its silence is the cause (S4).
func (p *promiser) findOfferTime(now clock.Instant, v *vacancy, first orderedWaiter) clock.Instant {
	s := p.waiters.getSession(first.id)
	queuedUntil := v.freeAt
	switch offer := p.waiters.get(first.id).offer; {
	case v.offeredAt != 0 || offer == offerSent:
		if s.peer.IsIdle() || s.peer.HasAnsweredSince(v.freeAt) {
			queuedUntil = s.backloggedAt
		}
	case offer == offerNone || s.peer.IsWaitingForWindow():
		queuedUntil = now
	default:
		queuedUntil = s.aliveAt
	}
	return max(v.freeAt, v.offeredAt, min(queuedUntil, v.freeAt.Add(timing.MaxBacklogWait)))
}

func (p *promiser) promise(now clock.Instant, c *cursor, candidate orderedWaiter, turn int, shouldPush bool) {
	v, w := p.findVacancy(c), p.waiters.get(candidate.id)
	w.offer = offerQueued
	isBurst := p.promises.observeEvent(now, p.sessions.heartbeatTimeout)
	// R12: after an early expiry, the standbys have yet to notice the active members that failed with the holder.
	w.flags = w.flags&^wire.FlagNoBurst | wire.FlagNoBurst.If(!isBurst || p.store.hasExpiredEarly(c))
	// S4: without a burst, only the waiter's own silence keeps a push in the send queue.
	if !isBurst || !w.getsPushes() {
		v.recordDeparture(now, candidate.id, w)
	}
	if !w.getsPushes() {
		return
	}
	peer := p.waiters.getSession(candidate.id).peer
	if candidate.tier == tierSilent {
		p.sessions.channel.Suspect(peer)
	}
	switch {
	case !shouldPush:
	case turn >= maxSpacedTurn:
		p.lastTurnQueue.Mark(peer, uint32(candidate.id))
	case v.yieldUntil == 0:
		p.sendQueue.Mark(peer, uint32(candidate.id))
	default:
		p.handoverQueue.Mark(peer, uint32(candidate.id))
	}
}

// encodePush implements channel.Encoder for a waiterID.
func (p *promiser) encodePush(now clock.Instant, peer *channel.Peer, handle uint32, batch *wire.Batch) {
	id := waiterID(handle)
	if p.waiters.getSession(id).peer != peer {
		return
	}
	w := p.waiters.get(id)
	push := wire.Entry{Kind: wire.KindRevoke, Handle: w.handle, Flags: wire.FlagSucceeded.If(w.flags.Has(flagSucceeded))}
	if w.kind == waiterStale && w.flags.Has(flagTry) {
		push = wire.Entry{Kind: wire.KindPrepared, Flags: wire.FlagBusy, Handle: w.handle, Counter: w.counter}
	} else if w.kind == waiterStale {
		push = wire.Entry{Kind: wire.KindRefuse, Handle: w.handle, Counter: w.counter, Position: uint8(wire.RefusalStaleGeneration)}
	}
	if w.offer != offerNone {
		var c cursor
		p.store.loadByID(w.record, &c)
		push.Kind = wire.KindPromise
		p.sendPromise(now, &c, id, &push)
		if batch.Len() < maxPushedTombstoneSize {
			p.appendTombstones(now, &c, p.waiters.getSession(id), batch)
		}
	}
	batch.Append(&push)
}

// sendPromise makes answer the promise of the waiter with id.
func (p *promiser) sendPromise(now clock.Instant, c *cursor, id waiterID, answer *wire.Entry) {
	w := p.waiters.get(id)
	p.findOrAddVacancy(c).recordDeparture(now, id, w)
	answer.Flags = wire.FlagPromised | w.flags&^(flagUnreported|flagSucceeded|flagTry|wire.FlagLastHolder) | wire.FlagUnblocked.If(w.kind == waiterBlocked)
	answer.Value = p.store.getUnsharedCounter(c)
}

// appendTombstones reports the releases that other members may have missed to receiver (R6).
func (p *promiser) appendTombstones(now clock.Instant, c *cursor, receiver *session, batch *wire.Batch) {
	reportedCount := 0
	for _, tombstone := range slices.Backward(c.Tombstones) {
		if tombstone.Ballot.Owner == receiver.owner || tombstone.Expiry <= now || reportedCount == maxReportedTombstones {
			continue
		}
		report := wire.Entry{Kind: wire.KindTombstone, Key: c.key, Ballot: tombstone.Ballot}
		if v := p.findVacancy(c); v != nil && v.lastTerm == tombstone.Ballot && v.yieldUntil != 0 {
			report.Flags = wire.FlagTerm
			report.Value = uint64(v.target)
		}
		report.Data = batch.IssueReleaseProof(&report)
		batch.Append(&report)
		reportedCount++
	}
}

// hasPrecedingWaiter reports whether a live waiter other than s may have yet to use its turn at the free record c (S4).
func (p *promiser) hasPrecedingWaiter(now clock.Instant, c *cursor, s *session) bool {
	if v := p.findVacancy(c); v != nil && v.freeAt != 0 && now.Sub(v.freeAt) >= timing.MaxBacklogWait {
		return false
	}
	return slices.ContainsFunc(p.waiters.list(c.slot), func(id waiterID) bool {
		other := p.waiters.getSession(id)
		return other != s && p.waiters.get(id).kind != waiterStale && p.sessions.isLive(now, other)
	})
}
