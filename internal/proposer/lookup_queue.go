package proposer

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/transport"
)

const (
	// No round starts for a call while maxUnansweredDatagrams lookup datagrams are in flight. An
	// overloaded client thus finishes the lookups that it starts, instead of retransmitting them all.
	maxUnansweredDatagrams = 256
	// Once the oldest round has been queued for maxFairQueueDelay, the newest starts first: the old ones
	// would time out anyway.
	maxFairQueueDelay = 50 * time.Millisecond
	// maxBacklogDeferral bounds how long received datagrams keep lookups from being sent.
	maxBacklogDeferral = 20 * time.Millisecond
)

// lookupQueue holds the lookups whose next round has not started. Rounds start in Advance, so that
// calls which arrive together share them.
type lookupQueue struct {
	calls, follows list[*lookup]
	// unansweredCount estimates the datagrams in flight. At resetAt they are taken as lost.
	unansweredCount int
	resetAt         clock.Instant
}

// queueLookupRound ends the round of l, if any, and queues the next. A standby's or watch's round has
// passed its own window already, and goes ahead of calls.
func (e *Engine) queueLookupRound(now clock.Instant, l *lookup) {
	queue := &e.lookupQueue.calls
	if l.follower != nil {
		queue = &e.lookupQueue.follows
	}
	l.queuedAt = now
	queue.push(&l.node, l)
	e.timers.set(&l.timer, l.timeoutAt)
}

// updateBacklog notes whether more datagrams are waiting. One Advance can send far more requests
// than one batch has replies, so a saturated client would otherwise leave the replies to time
// out, and answer nothing for as long as callers retry.
func (e *Engine) updateBacklog(now clock.Instant) {
	switch {
	case e.receivedCount < transport.MaxBatchSize || e.hasBacklog() && now.Sub(e.backlogSince) > maxBacklogDeferral:
		e.backlogSince = 0
	case !e.hasBacklog():
		e.backlogSince = now
	}
	e.receivedCount = 0
}

func (e *Engine) hasBacklog() bool { return e.backlogSince != 0 }

// beginLookupRounds starts queued rounds within the budget of one Advance, and returns when more can start.
func (e *Engine) beginLookupRounds(now clock.Instant) clock.Instant {
	q := &e.lookupQueue
	if e.hasBacklog() {
		return now
	}
	if now >= q.resetAt {
		q.unansweredCount, q.resetAt = 0, now.Add(max(minLookupRetryInterval, e.lookupLatency.getTimeout()))
	}
	for range advanceBudget {
		switch {
		case q.follows.first != nil:
			e.beginLookupRound(now, q.follows.first.value)
		case q.calls.first == nil:
			return clock.Never
		case q.unansweredCount >= maxUnansweredDatagrams:
			return q.resetAt
		case now.Sub(q.calls.first.value.queuedAt) > maxFairQueueDelay:
			e.beginLookupRound(now, q.calls.last.value)
		default:
			e.beginLookupRound(now, q.calls.first.value)
		}
	}
	return now
}

// observeLookupReply accounts for one reply datagram of the lookup class.
func (e *Engine) observeLookupReply(latency time.Duration) {
	e.lookupQueue.unansweredCount = max(0, e.lookupQueue.unansweredCount-1)
	e.lookupLatency.observe(latency)
}
