package lookup

import (
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/channel"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/transport"
	"github.com/jinhae-cloud/volease/internal/support/slab"
	"github.com/jinhae-cloud/volease/internal/support/timer"
)

const (
	// maxIdleQueries bounds the queries that are kept for reuse, and maxIdleCallCount the room for calls in each.
	maxIdleQueries   = 1024
	maxIdleCallCount = 64
	// maxTimeout keeps a deadline from overflowing.
	maxTimeout = time.Hour
)

// resolver runs the queries (R9). This file has their life cycle, and resolver_pass.go whom they ask.
type resolver struct {
	config  *ClientConfig
	status  *Status
	peers   *peerTable
	watches *watchTable
	// In order of priority. A watch with a FailedToken has a blocked caller, so it locates first and asks a successor
	// like a call. Under overload, finishing a call must go before starting another; see askMembers for the exception.
	// Other watches ask a successor first, because the others may be a failed rack, and a located one last, so that
	// they have located many of its volumes by then.
	urgentLocateQueue, callQueue, callLocateQueue, successorQueue, watchLocateQueue, knownHolderQueue, newHolderQueue *channel.SendQueue

	queries     slab.Keyed[placement.VolumeKey, query]
	idleQueries []*query
	timers      timer.Heap[*query]
	hints       hintCache
	// nonce goes into every request. It rises whenever later requests must be told from earlier ones.
	nonce uint64
	// acceptorRepliedAt is the send time of the latest request that any acceptor has answered.
	acceptorRepliedAt clock.Instant
	// announcedVersion is that of the newest map that an acceptor has.
	announcedVersion uint64
	// isYieldPartial tells that a search for a new holder uses the queues of the calls, which do not yield.
	isYieldPartial bool
	// confirmFlags go into every KindConfirm.
	confirmFlags wire.Flags
}

func newResolver(config *ClientConfig, status *Status, peers *peerTable) *resolver {
	r := &resolver{config: config, status: status, peers: peers}
	r.queries = slab.NewKeyed(config.Seed, func(q *query) placement.VolumeKey { return q.ref.Key })
	r.urgentLocateQueue = peers.channel.AddSendQueue(channel.PriorityUrgent, transport.ClassLookup, r.encodeLocate)
	r.callQueue = peers.channel.AddSendQueue(channel.PriorityHigh, transport.ClassLookup, r.encodeConfirm)
	r.callQueue.IsExpiring = r.isHedged
	r.callLocateQueue = peers.channel.AddSendQueue(channel.PriorityNormal, transport.ClassLookup, r.encodeLocate)
	r.successorQueue = peers.channel.AddSendQueue(channel.PriorityLow, transport.ClassLookup, r.encodeConfirm)
	r.successorQueue.IsExpiring = isAlwaysExpiring
	r.watchLocateQueue = peers.channel.AddSendQueue(channel.PriorityLower, transport.ClassLookup, r.encodeLocate)
	r.knownHolderQueue = peers.channel.AddSendQueue(channel.PriorityLower, transport.ClassLookup, r.encodeConfirm)
	r.newHolderQueue = peers.channel.AddSendQueue(channel.PriorityLowest, transport.ClassLookup, r.encodeConfirm)
	return r
}

func (r *resolver) drawNonce() uint64 {
	r.nonce++
	return r.nonce
}

// getQuery returns the query for ref. A new one needs beginPass.
func (r *resolver) getQuery(ref placement.VolumeRef) *query {
	q := r.queries.Find(ref.Key)
	if q != nil {
		return q
	}
	if last := len(r.idleQueries) - 1; last >= 0 {
		q = r.idleQueries[last]
		r.idleQueries = r.idleQueries[:last]
	} else {
		q = &query{}
	}
	*q = query{ref: ref, firstNonce: r.drawNonce(), timeoutAt: clock.Never, calls: q.calls, candidates: q.candidates[:0]}
	q.timer.Value = q
	q.handle = r.queries.Add(q)
	return q
}

// freeIfUnused removes q if nobody needs its answer, and reports whether it did.
func (r *resolver) freeIfUnused(q *query) bool {
	if q.isUsed() {
		return false
	}
	r.timers.Stop(&q.timer)
	r.queries.Remove(q)
	// A client that only watches needs its queries rarely.
	if len(r.idleQueries) < maxIdleQueries && cap(q.calls) > 0 && cap(q.calls) <= maxIdleCallCount {
		r.idleQueries = append(r.idleQueries, q)
	}
	return true
}

func (r *resolver) addCall(now clock.Instant, ref placement.VolumeRef, timeout time.Duration, listener Listener) {
	if timeout <= 0 {
		timeout = DefaultTimeout + min(2*r.peers.channel.RoundTrip(), DefaultTimeout)
	}
	added := call{listener: listener, startedAt: now, timeoutAt: now.Add(min(timeout, maxTimeout))}
	q := r.getQuery(ref)
	added.nonce = r.drawNonce()
	q.calls = append(q.calls, added)
	q.timeoutAt = min(q.timeoutAt, added.timeoutAt)
	r.status.PendingLookupCount++
	if len(q.calls) > 1 && !q.isAbandoned {
		r.scheduleTimer(q)
		return
	}
	if len(q.candidates) == 0 {
		r.addHint(q)
	}
	r.beginPass(now, q, 0, false)
}

func (r *resolver) addHint(q *query) {
	server := r.watches.findHolder(q.ref.Key)
	if server == nil {
		server = r.hints.find(q.ref.Key)
	}
	if server != nil {
		q.candidates = append(q.candidates, candidate{server: server})
	}
}

// addWatched starts a new pass for the watches of v, which asks first if that has a server.
func (r *resolver) addWatched(now clock.Instant, v *watchedVolume, first candidate) {
	q := r.getQuery(v.ref)
	q.watched = v
	q.watchedAt = now
	q.isVacant = false
	if first.server != nil {
		c := q.findOrAddCandidate(first.server)
		c.counter = max(c.counter, first.counter)
		c.isSuccessor = first.isSuccessor
	}
	r.beginPass(now, q, 0, false)
}

func (r *resolver) removeWatched(v *watchedVolume) {
	if q := r.queries.Find(v.ref.Key); q != nil {
		q.watched = nil
		r.freeIfUnused(q)
	}
}

// answerCalls gives answer to the calls that began before nonce was sent.
func (r *resolver) answerCalls(now clock.Instant, q *query, nonce uint64, answer Answer) {
	count := 0
	for ; count < len(q.calls) && q.calls[count].nonce <= nonce; count++ {
		r.answerCall(now, &q.calls[count], answer)
	}
	q.calls = slices.Delete(q.calls, 0, count)
}

func (r *resolver) answerCall(now clock.Instant, answered *call, answer Answer) {
	r.status.PendingLookupCount--
	if answer.Holder == "" {
		r.status.Counters.LookupsUnknown++
		answer.AskedAt = answered.startedAt
	}
	answered.listener.OnAnswer(now, answer)
}

// finishLocally answers the calls for a volume that this process has just won.
func (r *resolver) finishLocally(now clock.Instant, key placement.VolumeKey) {
	if q := r.queries.Find(key); q != nil {
		answer, _ := r.config.answerLocally(now, key)
		r.answerCalls(now, q, r.nonce, answer)
		r.freeIfUnused(q)
	}
}

func (r *resolver) scheduleTimer(q *query) {
	r.timers.Set(&q.timer, min(q.hedgeAt, q.endsAt, q.timeoutAt))
}

func (r *resolver) handleTimer(now clock.Instant, q *query) {
	r.reportSilentCell(now, q)
	if now >= q.timeoutAt {
		r.expireCalls(now, q)
	}
	isFreed := r.freeIfUnused(q)
	switch {
	case isFreed:
	case now >= q.endsAt:
		r.finishPass(now, q)
	case now >= q.hedgeAt:
		r.hedge(now, q)
	default:
		r.scheduleTimer(q)
	}
}

func (r *resolver) expireCalls(now clock.Instant, q *query) {
	q.timeoutAt = clock.Never
	for index := range q.calls {
		if pending := &q.calls[index]; pending.timeoutAt <= now {
			r.answerCall(now, pending, Answer{})
		} else {
			q.timeoutAt = min(q.timeoutAt, pending.timeoutAt)
		}
	}
	q.calls = slices.DeleteFunc(q.calls, func(c call) bool { return c.timeoutAt <= now })
	// Rounding up bounds the number of scans, for a hot volume with many calls.
	q.timeoutAt = max(q.timeoutAt, now.Add(time.Duration(len(q.calls))*time.Microsecond))
}

func (r *resolver) reportSilentCell(now clock.Instant, q *query) {
	if r.config.OnSilentCell == nil || q.cell == nil {
		return
	}
	// A new client's map may be of any age, and its first call has no time for a second timeout.
	isUnconfirmed := r.acceptorRepliedAt == 0 && !slices.ContainsFunc(q.cell.members, func(peer *channel.Peer) bool { return !peer.HasTimedOut() })
	if isUnconfirmed || q.cell.findResponsiveMembers() == 0 {
		isInformed := r.acceptorRepliedAt != 0 && now.Sub(r.acceptorRepliedAt) < r.peers.getRenewInterval()+DefaultTimeout
		r.config.OnSilentCell(isInformed)
	}
}

// restartUnlocatedQueries follows a change of the map, whose cells may have other members.
func (r *resolver) restartUnlocatedQueries(now clock.Instant) {
	for q := range r.queries.All {
		if q.cell != nil && !q.hasNamedCandidate() {
			r.beginPass(now, q, 0, false)
		}
	}
}

// findQuery returns the query whose request reply answers, or nil.
func (r *resolver) findQuery(reply *wire.Entry) *query {
	q := r.queries.FindByHandle(reply.Handle)
	if q == nil || reply.Counter < q.firstNonce || reply.Counter > r.nonce {
		return nil
	}
	return q
}

func (r *resolver) handleHeld(now clock.Instant, holder *remoteServer, message *wire.Message) {
	reply := &message.Entry
	q := r.findQuery(reply)
	if q == nil || holder.name == "" || !q.acceptsAnswerFrom(holder) {
		return
	}
	// R9: the time that the holder had left counts from when the question was sent.
	answer := Answer{
		ExpectsSuccessor: message.Entry.Flags.Has(wire.FlagStopping),
		Holder:           holder.name, ServiceAddress: holder.serviceAddress, Token: reply.Value,
		AskedAt: message.SentAt, ValidUntil: paxoslease.ComputeSupport(message.SentAt, reply.Duration),
	}
	if r.confirmFlags.Has(wire.FlagDescribe) {
		answer.Description = &TermDescription{Contact: holder.contact, Rank: reply.Position, Actions: reply.Flags}
	}
	// The distance alone can exceed a failover timeout. Such a holder is near its cell, whose round trip therefore does not count.
	isLate := now >= answer.ValidUntil
	if isLate && reply.Flags.Has(wire.FlagSuspendable) {
		isLate = now >= answer.ValidUntil.Add(r.peers.getCell(r.config.Map.FindCell(q.ref)).computeRoundTrip())
	}
	if isLate || (q.watched != nil && r.watches.isOutdated(now, answer)) {
		r.askCandidate(q, holder)
		return
	}
	// F10 limits the transit. A large batch can take longer than a failover timeout, so the answer then lasts like a relayed one.
	if reply.Flags.Has(wire.FlagSuspendable) {
		answer.ValidUntil = max(answer.ValidUntil, paxoslease.ComputeSupport(message.SentAt, r.config.Map.Timing.LeaseDuration/2))
	}
	if len(q.calls) > 0 && q.asked != 0 {
		r.hints.store(q.ref.Key, holder)
	}
	r.answerCalls(now, q, reply.Counter, answer)
	if q.watched != nil {
		isServed := r.watches.handleHeld(now, q.watched, holder, reply, answer)
		if isServed {
			q.watched = nil
		}
	}
	isFreed := r.freeIfUnused(q)
	if !isFreed && reply.Counter >= q.nonce {
		q.candidates = append(q.candidates[:0], candidate{server: holder, counter: answer.Token})
		r.beginPass(now, q, 0, false)
	}
}

func (r *resolver) stop(now clock.Instant) {
	for q := range r.queries.All {
		r.answerCalls(now, q, r.nonce, Answer{})
	}
}
