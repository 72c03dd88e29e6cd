package proposer

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/transport"
	"github.com/jinhae-cloud/volease/internal/wire"
)

const (
	// No call is transmitted while the window of unanswered lookup datagrams is full. An overloaded client
	// thus finishes the lookups that it starts. Within these bounds the window is the number of known servers
	// divided by maxWindowsPerCycle, so a call waits for at most about that many answers' latency.
	minLookupWindow    = 256
	maxLookupWindow    = 2048
	maxWindowsPerCycle = 4
	// While queues delay the holders' answers beyond maxUsefulLatency, most calls time out and are repeated.
	// Only a much smaller window lets the holders catch up.
	maxUsefulLatency     = 250 * time.Millisecond
	overloadLookupWindow = 32
	// maxLookupsPerTurn bounds the lookups that one peer's queue transmits before the next peer's does.
	maxLookupsPerTurn = 8192

	// maxBacklogDeferral bounds how long received datagrams keep lookups from being sent.
	maxBacklogDeferral = 20 * time.Millisecond

	// An unresponsive peer gets one probe of maxProbeDatagrams per period. That period grows by
	// probePeriodStep with each unanswered transmission, as long as every lookup still meets a probe.
	maxProbeDatagrams = 2
	probePeriodStep   = 10 * time.Millisecond
)

// lookupQueue holds the calls that wait for their first transmission to a peer. They wait per peer, and
// each peer's turn takes all of its calls, so the longer they wait, the fewer datagrams they need.
type lookupQueue struct {
	readyPeers list[*peer]
	// The datagrams in flight to responsive peers are counted per period, which outlasts an answer's
	// latency. Those from before the previous period are taken as lost.
	currentCount, previousCount int
	periodStart, periodEnd      clock.Instant
	// receivedCount counts the datagrams since the last Advance. backlogSince is when the current
	// series of full batches began, or 0.
	receivedCount int
	backlogSince  clock.Instant
	baseLatency   recentMinimum
}

// lookupPeer is the part of a peer that paces the lookups sent to it.
type lookupPeer struct {
	queuedLookups list[*lookup]
	readyNode     listNode[*peer]
	lookupWindow  congestionWindow
	// windowTimer runs while queuedLookups wait for lookupWindow.
	windowTimer timer
	// lookupDatagrams counts the datagrams of the probe period that ends at lookupWindowEnd.
	lookupDatagrams int
	lookupWindowEnd clock.Instant
	// lookupAnsweredUntil is the latest send time that a reply of the lookup class has echoed.
	lookupAnsweredUntil clock.Instant
	// hasSlowPath is set if that reply was slow although other holders answered quickly.
	hasSlowPath bool
}

// updateBacklog notes whether more datagrams are waiting. A client that is short of CPU then reads them
// before it sends, so that it retransmits nothing that has been answered, and its calls collect.
func (q *lookupQueue) updateBacklog(now clock.Instant) {
	switch {
	case q.receivedCount < transport.MaxBatchSize || q.hasBacklog() && now.Sub(q.backlogSince) > maxBacklogDeferral:
		q.backlogSince = 0
	case !q.hasBacklog():
		q.backlogSince = now
	}
	q.receivedCount = 0
}

func (q *lookupQueue) hasBacklog() bool { return q.backlogSince != 0 }

// queueLookup suspends the retransmissions of l until p's next turn or setLookupRetry.
func (e *Engine) queueLookup(l *lookup, p *peer) {
	p.queuedLookups.push(&l.node, l)
	if p.readyNode.list == nil && !p.windowTimer.isSet() {
		e.lookupQueue.readyPeers.push(&p.readyNode, p)
	}
	l.retryAt = clock.Never
	e.timers.set(&l.timer, l.timeoutAt)
}

// windowTimeout is the task of lookupPeer.windowTimer.
type windowTimeout peer

func (t *windowTimeout) run(e *Engine, _ clock.Instant) {
	e.lookupQueue.readyPeers.push(&t.readyNode, (*peer)(t))
}

// defersLookups reports whether first transmissions to p must wait for its congestion window.
func (p *peer) defersLookups(now clock.Instant) bool {
	return p.lookupWindow.isBlocked(now) && !p.isUnresponsive(now)
}

// transmitQueuedLookups gives peers their turns within the budget of one Advance, and returns when the
// next can have one.
func (e *Engine) transmitQueuedLookups(now clock.Instant) clock.Instant {
	q := &e.lookupQueue
	if now >= q.periodEnd {
		q.currentCount, q.previousCount = 0, q.currentCount
		q.periodStart, q.periodEnd = now, now.Add(max(minLookupRetryInterval, e.lookupLatency.GetTimeout()))
	}
	window := min(max(len(e.servers)/maxWindowsPerCycle, minLookupWindow), maxLookupWindow)
	if e.lookupLatency.Mean > maxUsefulLatency && e.followWindow.isOverloaded(now) {
		window = overloadLookupWindow
	}
	for budget := advanceBudget; q.readyPeers.first != nil; {
		if q.currentCount+q.previousCount >= window {
			return q.periodEnd
		}
		if budget <= 0 || q.hasBacklog() {
			return now
		}
		p := q.readyPeers.first.value
		p.readyNode.unlink()
		// The newest go first, because in a queue that does not drain the oldest would time out anyway.
		for count := 0; count < maxLookupsPerTurn && p.queuedLookups.last != nil && !p.defersLookups(now); count++ {
			e.resumeLookup(now, p.queuedLookups.last.value, p)
			budget--
		}
		if p.queuedLookups.first != nil && p.defersLookups(now) {
			p.windowTimer.task = (*windowTimeout)(p)
			e.timers.set(&p.windowTimer, p.lookupWindow.getTimeoutInstant())
		} else if p.queuedLookups.first != nil {
			q.readyPeers.push(&p.readyNode, p)
		}
	}
	return clock.Never
}

func (p *peer) countOpenLookupDatagrams() int {
	if p.batches[lookupClass] == nil {
		return 0
	}
	return p.batches[lookupClass].DatagramCount
}

// admitsLookup reports whether a lookup entry may be sent to p now. It keeps the offered load
// bounded however often callers retry.
func (e *Engine) admitsLookup(now clock.Instant, p *peer) bool {
	if now < p.pausedUntil[lookupClass] || (p.acceptor != nil && isOverloadInterval(p.acceptor.pacers[lookupClass].GetInterval(now))) {
		return false
	}
	if hasRoom := p.lookupWindow.hasRoom(now); !p.isUnresponsive(now) {
		return hasRoom
	}
	if now >= p.lookupWindowEnd {
		maxPeriod := max(minLookupRetryInterval, e.computeConfirmationTimeout()-silentHolderRetryInterval)
		p.lookupDatagrams, p.lookupWindowEnd = 0, now.Add(min(time.Duration(p.unansweredCount)*probePeriodStep, maxPeriod))
	}
	return p.lookupDatagrams == 0 && p.countOpenLookupDatagrams() <= maxProbeDatagrams
}

// sendLookupRequest sends request for l, with a new nonce, if p admits it.
func (e *Engine) sendLookupRequest(now clock.Instant, l *lookup, p *peer, request *wire.Entry) {
	if !e.admitsLookup(now, p) {
		return
	}
	e.nonce++
	l.sentAt = now
	request.Key, request.Handle, request.Counter = l.key, l.handle, e.nonce
	datagramCount := p.countOpenLookupDatagrams()
	if e.sendRequest(now, p, lookupClass, request); !p.isUnresponsive(now) {
		if l.follower == nil { // Standbys and watches have their own window, and must not fill that of the calls.
			e.lookupQueue.currentCount += p.countOpenLookupDatagrams() - datagramCount
		}
		p.lookupWindow.observeEntry(now, p.batches[lookupClass].Header.SentAt)
	}
}

// observeLookupReply accounts for the datagram in progress, a reply of the lookup class with entryCount answers.
func (e *Engine) observeLookupReply(now clock.Instant, entryCount int) {
	p, latency := e.sender, now.Sub(e.message.SentAt)
	// Jitter reorders replies, and a queue for the peer's CPU sets RetryAfter. That queue has classes, unlike a link's.
	if e.message.SentAt < p.lookupAnsweredUntil || e.message.RetryAfter > 0 {
		p.lookupWindow.ignoresDelayUntil = now.Add(ignoredDelayDuration)
	}
	p.lookupWindow.observeReply(now, e.message.SentAt, entryCount, e.lookupQueue.baseLatency.observe(now, latency))
	if p.windowTimer.isSet() && !p.defersLookups(now) {
		e.timers.set(&p.windowTimer, now)
	}
	if q := &e.lookupQueue; e.message.SentAt >= q.periodStart {
		q.currentCount = max(0, q.currentCount-1)
	} else {
		q.previousCount = max(0, q.previousCount-1)
	}
	// The delay of a duplicate, or of a reply that others have overtaken, does not indicate load.
	if e.message.SentAt <= p.lookupAnsweredUntil {
		return
	}
	p.lookupAnsweredUntil = e.message.SentAt
	if p.acceptor == nil {
		e.followWindow.countFastAnswer(now, latency)
		// A few holders behind a slow path must not delay the lookups at the others.
		unloadedUntil := e.followWindow.unloadedUntil
		if p.hasSlowPath {
			unloadedUntil = unloadedUntil.Add(e.durations.RenewInterval) // The others are asked only once per interval.
		}
		if p.hasSlowPath = latency > maxQueueDelay && e.message.SentAt < unloadedUntil; p.hasSlowPath {
			return
		}
	}
	e.lookupLatency.Observe(latency)
	if p.acceptor == nil || (e.lookupQueue.hasBacklog() && e.isCongested(latency)) {
		e.adjustFollowWindow(now, latency)
	}
}
