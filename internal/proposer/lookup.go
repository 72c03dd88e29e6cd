package proposer

import (
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/flowcontrol"
	"github.com/jinhae-cloud/volease/internal/paxoslease"
	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/slab"
	"github.com/jinhae-cloud/volease/internal/wire"
)

const (
	// MaxPendingLookups bounds the unanswered calls to Lookup. Further ones get "unknown" at once.
	MaxPendingLookups = 1 << 18
	// DefaultLookupTimeout applies, with twice the mean latency of answers added, to a lookup without a timeout.
	DefaultLookupTimeout = time.Second
	// maxLookupTimeout keeps the deadline from overflowing.
	maxLookupTimeout = time.Hour
	// maxIdleLookups bounds the lookups that are kept for reuse.
	maxIdleLookups = 1024
)

// Answer is the result of a lookup.
type Answer struct {
	// Holder is the name of a server that held the lease at an instant between AskedAt and the
	// delivery of the answer. It is empty for "unknown".
	Holder  string
	Token   uint64
	AskedAt clock.Instant
	// ValidUntil is when the time that the holder had left runs out. From then on the answer must
	// not be given to anyone (R9).
	ValidUntil clock.Instant
}

// LookupListener receives answers.
type LookupListener interface {
	OnAnswer(now clock.Instant, answer Answer)
}

// lookupResult is an Answer with what a standby or a watch needs to know besides.
type lookupResult struct {
	Answer
	holder *peer
	// relay is set if the holder has announced the term there.
	relay wire.RelayRef
	// isRegistered tells that the holder knows this server as the standby at position.
	isRegistered bool
	position     uint8
	// isDenied tells that the answer is "unknown" because nobody holds the lease, not by timeout.
	isDenied bool
	// recordExpiry is when the last record that an acceptor reported expires, or 0.
	recordExpiry clock.Instant
}

// lookupState is the part of Engine that serves lookups.
type lookupState struct {
	lookups            slab.Keyed[placement.VolumeKey, lookup]
	lookupQueue        lookupQueue
	idleLookups        []*lookup
	pendingLookupCount int
	// nonce is the last nonce sent; it only increases.
	nonce         uint64
	hints         hintCache
	lookupLatency flowcontrol.Latency
	// firstMembers counts, per cell, how often lookups have moved on to another first member.
	firstMembers map[*cell]int
}

// waiter is one call to Lookup or, without a listener, the lookup of lookup.follower.
type waiter struct {
	listener LookupListener
	// firstNonce is the first nonce sent after the call began. Only its answer and those to later
	// ones may serve the call (R9).
	firstNonce uint64
	startedAt  clock.Instant
	timeoutAt  clock.Instant
}

// lookup serves all concurrent lookups of one volume, in rounds.
type lookup struct {
	key      placement.VolumeKey
	handle   uint32
	cell     *cell
	follower *volume
	// waiters is in order of firstNonce.
	waiters []waiter
	// firstNonce tells this lookup's replies from those of an earlier one with the same handle.
	firstNonce uint64
	timer      timer
	timeoutAt  clock.Instant
	// node is linked while the lookup waits for a peer's turn.
	node listNode[*lookup]

	// The current round. roundNonce is 0 until its first transmission.
	roundNonce      uint64
	firstMember     int
	candidates      []candidate
	located         paxoslease.MemberSet
	hasAskedAll     bool
	recordExpiry    clock.Instant
	retryCount      int
	sentAt, retryAt clock.Instant
}

// Lookup finds the holder of a volume, and calls listener exactly once. timeout 0 means the default.
func (e *Engine) Lookup(now clock.Instant, ref placement.VolumeRef, timeout time.Duration, listener LookupListener) {
	e.counters.Lookups++
	if v := e.volumes.Find(ref.Key); v != nil && v.isHeld(now) {
		listener.OnAnswer(now, e.answerLocally(now, v))
		return
	}
	c := e.findCell(ref.Cell)
	if c == nil || e.pendingLookupCount >= MaxPendingLookups {
		e.counters.LookupsShed++
		e.counters.LookupsUnknown++
		listener.OnAnswer(now, Answer{AskedAt: now})
		return
	}
	if timeout <= 0 {
		timeout = DefaultLookupTimeout + 2*e.lookupLatency.Mean
	}
	e.pendingLookupCount++
	e.addWaiter(e.findOrAddLookup(ref.Key, c), waiter{listener: listener, startedAt: now, timeoutAt: now.Add(min(timeout, maxLookupTimeout))})
}

func (e *Engine) answerLocally(now clock.Instant, v *volume) Answer {
	return Answer{Holder: e.config.Name, Token: v.term.Counter, AskedAt: now, ValidUntil: v.claim.Deadline()}
}

func (e *Engine) findOrAddLookup(key placement.VolumeKey, c *cell) *lookup {
	l := e.lookups.Find(key)
	if l != nil {
		return l
	}
	if last := len(e.idleLookups) - 1; last >= 0 {
		l, e.idleLookups = e.idleLookups[last], e.idleLookups[:last]
	} else {
		l = &lookup{}
	}
	*l = lookup{key: key, cell: c, firstNonce: e.nonce + 1, timeoutAt: clock.Never, waiters: l.waiters, candidates: l.candidates}
	l.handle, l.timer.task = e.lookups.Add(l), (*lookupTimeout)(l)
	return l
}

// addWaiter adds a call to l. If a round is in progress, the call waits for the next transmission. A
// standby or a watch does not wait for a queue.
func (e *Engine) addWaiter(l *lookup, w waiter) {
	w.firstNonce = e.nonce + 1
	l.waiters, l.timeoutAt = append(l.waiters, w), min(l.timeoutAt, w.timeoutAt)
	if len(l.waiters) == 1 || (l.node.list != nil && w.listener == nil) {
		e.beginLookupRound(w.startedAt, l)
	} else {
		e.timers.setNoLaterThan(&l.timer, l.timeoutAt)
	}
}

// finishLookupRound gives result to the calls that began before nonce was sent. The others get a new round.
func (e *Engine) finishLookupRound(now clock.Instant, l *lookup, nonce uint64, result *lookupResult) {
	count := 0
	for ; count < len(l.waiters) && l.waiters[count].firstNonce <= nonce; count++ {
		e.answerWaiter(now, l, &l.waiters[count], result)
	}
	if count == 0 {
		return
	}
	if l.waiters = slices.Delete(l.waiters, 0, count); len(l.waiters) > 0 {
		e.beginLookupRound(now, l)
	} else {
		e.freeLookup(l)
	}
}

func (e *Engine) answerWaiter(now clock.Instant, l *lookup, w *waiter, result *lookupResult) {
	if result.Holder == "" {
		result.AskedAt, result.recordExpiry = w.startedAt, l.recordExpiry
	}
	if w.listener == nil {
		v := l.follower
		l.follower = nil
		e.handleFollowResult(now, v, result)
		return
	}
	e.pendingLookupCount--
	if result.Holder == "" {
		e.counters.LookupsUnknown++
	}
	w.listener.OnAnswer(now, result.Answer)
}

// expireWaiters answers "unknown" to the calls whose timeout has passed.
func (e *Engine) expireWaiters(now clock.Instant, l *lookup) {
	e.reportSilentCell(now, l.cell)
	l.timeoutAt = clock.Never
	l.waiters = slices.DeleteFunc(l.waiters, func(w waiter) bool {
		if w.timeoutAt <= now {
			e.answerWaiter(now, l, &w, &lookupResult{})
			return true
		}
		l.timeoutAt = min(l.timeoutAt, w.timeoutAt)
		return false
	})
	// Rounding up bounds the number of scans, for a hot volume with many waiters.
	l.timeoutAt = max(l.timeoutAt, now.Add(time.Duration(len(l.waiters))*time.Microsecond))
}

func (e *Engine) freeLookup(l *lookup) {
	l.node.unlink()
	e.timers.stop(&l.timer)
	e.lookups.Remove(l)
	if len(e.idleLookups) < maxIdleLookups && cap(l.waiters) <= 64 {
		e.idleLookups = append(e.idleLookups, l)
	}
}
