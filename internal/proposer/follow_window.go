package proposer

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/wire"
)

const (
	// The full window grows with the number of volumes, within these bounds.
	minFollowWindow = 16
	maxFollowWindow = 4096
	// One slot serves up to maxVolumesPerFollowSlot volumes of a holder, so an Advance fills only a few.
	maxVolumesPerFollowSlot   = 256
	maxConfirmSlotsPerAdvance = 32
	// minSlowStreak answers in a row that were queued for maxQueueDelay halve the window, down to the full
	// one divided by maxFollowWindowDivisor, or to maxCongestedWindow if that is less.
	// Timeouts do not, because dead holders cause them too.
	minSlowStreak          = 3
	maxQueueDelay          = 100 * time.Millisecond
	maxFollowWindowDivisor = 16
	maxCongestedWindow     = 8
	// congestionDuration is how long such answers count as a sign of overload.
	congestionDuration = time.Second
	growthDelay        = 250 * time.Millisecond
	// minFastStreak answers in a row within maxFastLatency rule out overload.
	minFastStreak  = 8
	maxFastLatency = maxQueueDelay / 10
	// locatedWatchGrid collects the first confirmations of many new watches.
	locatedWatchGrid = 40 * time.Millisecond
)

// followWindow limits the holders that are being asked for standbys and watches. When a whole fleet falls
// back to direct confirmation, it keeps queues so short that renewals and the relays' rounds get through.
type followWindow struct {
	// The volumes without a likely holder have a queue of their own, so that their retries delay no others.
	confirms, locates followQueue
	// queuedByHolder indexes confirms. It may still have volumes that have left that queue.
	queuedByHolder map[*peer][]*volume
	// divisor is the full window divided by the current one, or 0 for 1.
	divisor int
	// adjustedAt is the time of the last change of divisor. Only later questions can cause the next.
	adjustedAt clock.Instant
	// slowStreak counts the slow answers in a row. slowAt is when it was last at least minSlowStreak, or 0.
	slowStreak int
	slowAt     clock.Instant
	// fastStreak counts the fast answers in a row. Questions from before unloadedUntil met no general overload.
	fastStreak    int
	unloadedUntil clock.Instant
	// A stall of this process ended at resumedAt, and by recoveryEnd the relays have had a round. If others are slow
	// too, the stall was not its own, and confirms is suspended until then: that round will replace them.
	resumedAt, recoveryEnd clock.Instant
	isSuspended            bool
	// answeredUntil is the latest send time that a holder's answer has echoed.
	answeredUntil clock.Instant
}

type followQueue struct {
	limiter   limiter
	scheduler scheduler
}

func (w *followWindow) enqueue(v *volume) {
	q := &w.locates
	if v.holder != nil {
		q = &w.confirms
	}
	if q == &w.confirms && v.followTicket.limiter != &q.limiter {
		if q.limiter.queue.first == nil {
			w.queuedByHolder = map[*peer][]*volume{}
		}
		w.queuedByHolder[v.holder] = append(w.queuedByHolder[v.holder], v)
	}
	q.limiter.scheduler = &q.scheduler
	q.limiter.enqueue(&v.followTicket, (*followStart)(v))
}

// followStart is the task of volume.followTicket. The ticket is in flight until the lookup has an answer
// or its holder seems dead or distant. The holder's other queued volumes share its slot and its datagrams.
type followStart volume

func (t *followStart) run(e *Engine, now clock.Instant) {
	v, w := (*volume)(t), &e.followWindow
	holder := v.holder
	e.beginFollowLookup(now, v)
	if holder != nil && holder.hasSlowPath && now >= w.recoveryEnd {
		v.followTicket.finish()
	}
	queued := w.queuedByHolder[holder]
	for count := 0; len(queued) > 0 && count < maxVolumesPerFollowSlot; count++ {
		if !holder.isUnresponsive(now) && !e.admitsLookup(now, holder) {
			break
		}
		if other := queued[0]; other.followTicket.node.list == &w.confirms.limiter.queue {
			other.followTicket.finish()
			e.beginFollowLookup(now, other)
		}
		queued = queued[1:]
	}
	if len(queued) > 0 {
		w.queuedByHolder[holder] = queued
	} else {
		delete(w.queuedByHolder, holder)
	}
}

// deferConfirmation ends the lookup of a watch whose likely holder has just been located, if other volumes
// are waiting, and reports whether it did. The question then shares a datagram with the holder's others.
func (e *Engine) deferConfirmation(now clock.Instant, l *lookup, holder *peer) bool {
	v, w := l.follower, &e.followWindow
	if v == nil || v.claim != nil || v.holder != nil || len(l.waiters) > 1 || w.locates.limiter.queuedCount+w.confirms.limiter.queuedCount == 0 {
		return false
	}
	l.waiters = l.waiters[:0]
	e.freeLookup(l)
	v.followTicket.finish()
	v.holder, v.isLookingUp = holder, false
	e.timers.set(&v.followTimer, e.roundDown(now.Add(locatedWatchGrid), locatedWatchGrid))
	return true
}

// computeFullFollowWindow gives more weight to the volumes that are only watched: they are in the few lookup
// clients, and each needs its holder located first.
func (e *Engine) computeFullFollowWindow() int {
	return min(minFollowWindow+e.volumes.Len()/64+max(0, e.volumes.Len()-e.claimCount)/8, maxFollowWindow)
}

// startQueuedFollows fills the windows, and returns when it must be called again.
func (e *Engine) startQueuedFollows(now clock.Instant) clock.Instant {
	w := &e.followWindow
	if e.lookupQueue.hasBacklog() {
		return now
	}
	full, divisor := e.computeFullFollowWindow(), max(w.divisor, 1)
	if e.uplink.IsNarrow(now) && e.claimCount > 0 {
		divisor = 1 // The uplink paces the questions, and the prepares of an unregistered standby cost far more.
	}
	next := w.recoveryEnd
	if w.isSuspended = w.isSuspended && now < w.recoveryEnd; !w.isSuspended {
		next = w.confirms.startQueued(e, now, max(full/divisor, 1), maxConfirmSlotsPerAdvance)
	}
	// A smaller window of locates would only put fewer of them into each datagram.
	return min(next, w.locates.startQueued(e, now, full/min(divisor, maxFollowWindowDivisor), advanceBudget))
}

// startQueued waits until a quarter of window is free, so that the questions share datagrams instead of
// following the answers one by one.
func (q *followQueue) startQueued(e *Engine, now clock.Instant, window, budget int) clock.Instant {
	if q.limiter.queue.first == nil || 4*q.limiter.inFlightCount > 3*window {
		return clock.Never
	}
	q.scheduler.window = window
	if q.limiter.schedule(); q.scheduler.startQueued(e, now, budget) == 0 {
		return now
	}
	return clock.Never
}

// observeTimeout notes that the timeout of a report, due at dueAt, has been handled at now. After a stall the
// window starts at its minimum, because every other follower may be about to fill its own.
func (w *followWindow) observeTimeout(now, dueAt clock.Instant, interval time.Duration) {
	if isStalled := now.Sub(dueAt) > wire.ComputeQuietPeriod(interval); isStalled && now >= w.recoveryEnd {
		w.recoveryEnd = now.Add(interval + wire.ComputeMaxRoundDuration(interval))
		w.divisor, w.adjustedAt, w.slowAt, w.resumedAt, w.slowStreak = maxFollowWindowDivisor, now, now, now, 0
	}
}

// pollCellUnlessRecovering handles a standby whose confirmation is overdue. If that happens after a stall and
// holders are slow, it waits up to a third of the lease for a vouch, or a whole fleet would ask its cells.
func (e *Engine) pollCellUnlessRecovering(now clock.Instant, v *volume) {
	w := &e.followWindow
	at := w.resumedAt.Add(e.durations.Lease / 3)
	if !w.isSuspended {
		at = min(at, w.slowAt.Add(congestionDuration))
	}
	if v.relayedBy != nil && w.resumedAt != 0 && v.timer.at > w.resumedAt && now < at {
		e.timers.set(&v.timer, at)
	} else {
		e.queueAttempt(now, v)
	}
}

// isOverloaded reports whether a holder that has not answered yet is more likely slow than dead.
func (w *followWindow) isOverloaded(now clock.Instant) bool {
	return w.slowAt != 0 && now.Sub(w.slowAt) < congestionDuration
}

// isAnswerLate reports whether a question that is unanswered since askedAt should give up its slot: it has
// been overtaken, or nobody answers, so its holder may be dead. While no acceptor answers, locates keep theirs.
func (e *Engine) isAnswerLate(now, askedAt clock.Instant, hasHolder bool) bool {
	if !hasHolder {
		return e.acceptorRepliedAt > askedAt
	}
	return e.followWindow.answeredUntil >= askedAt || now.Sub(askedAt) >= e.computeConfirmationTimeout()/4
}

// countFastAnswer updates fastStreak for a holder's answer.
func (w *followWindow) countFastAnswer(now clock.Instant, latency time.Duration) {
	if w.fastStreak++; latency > maxFastLatency {
		w.fastStreak = 0
	} else if w.fastStreak >= minFastStreak && now >= w.recoveryEnd {
		w.unloadedUntil = now.Add(confirmationTimeout + maxQueueDelay)
	}
}

// adjustFollowWindow accounts for a holder's answer. The window changes at most once per round trip, and
// doubles only after growthDelay without a slow answer.
func (e *Engine) adjustFollowWindow(now clock.Instant, latency time.Duration) {
	w := &e.followWindow
	if now.Add(-latency) < w.resumedAt {
		return // The answer has waited for this process.
	}
	if w.slowStreak++; !e.isCongested(latency) {
		w.slowStreak = 0
	}
	isSlow, isAfterAdjustment := w.slowStreak >= minSlowStreak, now.Add(-latency) >= w.adjustedAt
	w.answeredUntil = max(w.answeredUntil, now.Add(-latency))
	if isSlow {
		w.slowAt, w.isSuspended = now, now < w.recoveryEnd
	}
	switch {
	case !isAfterAdjustment:
	case isSlow:
		w.divisor, w.adjustedAt = min(max(2*w.divisor, 2), max(maxFollowWindowDivisor, e.computeFullFollowWindow()/maxCongestedWindow)), now
	case now.Sub(w.slowAt) >= growthDelay:
		w.divisor, w.adjustedAt = w.divisor/2, now
	}
}

// isCongested reports whether a holder's answer was slower than the network explains. No server is much
// farther than the farthest acceptor, unless its own link is slow. A backlog inflates the acceptors' round trips too.
func (e *Engine) isCongested(latency time.Duration) bool {
	if latency <= maxQueueDelay || e.lookupQueue.hasBacklog() {
		return latency > maxQueueDelay
	}
	var roundTrip time.Duration
	for _, p := range e.acceptors {
		roundTrip = max(roundTrip, p.acceptor.roundTrips.Minimum)
	}
	return latency > min(maxQueueDelay+2*roundTrip, maxRoundTrip)
}
