package proposer

import (
	"cmp"
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
)

const (
	// The bounds of a congestion window, in entries. The answers to initialCongestionWindow lookups take
	// 20 ms at 1 Mbit/s.
	minCongestionWindow     = 24
	initialCongestionWindow = 64
	maxCongestionWindow     = 16384
	// targetQueueDelay is the delay that lookups may add on the path to a peer. A network queue has no
	// classes, so renewals and acquisitions wait in it too.
	targetQueueDelay = 25 * time.Millisecond
	// minWindowTimeout is the least time without a reply after which the entries in flight count as lost.
	minWindowTimeout = 80 * time.Millisecond
	// A window that is not half full for windowDecayInterval is halved.
	windowDecayInterval = 500 * time.Millisecond
	// recentMinimumPeriod is how long a sample counts in a recentMinimum, at least.
	recentMinimumPeriod = 500 * time.Millisecond
	// ignoredDelayDuration is how long a peer's delays do not shrink its window, once they prove not to be a link's.
	ignoredDelayDuration = 2 * time.Second
)

// recentMinimum is the least sample of the current and the previous period that had one.
type recentMinimum struct {
	current, previous time.Duration
	periodEnd         clock.Instant
}

// observe adds sample, and returns the minimum.
func (m *recentMinimum) observe(now clock.Instant, sample time.Duration) time.Duration {
	if now >= m.periodEnd {
		*m = recentMinimum{sample, cmp.Or(m.current, sample), now.Add(recentMinimumPeriod)}
	}
	m.current = min(m.current, sample)
	return min(m.current, m.previous)
}

// getLatest returns the minimum of the latest period, once that is old enough not to show just one burst.
func (m *recentMinimum) getLatest(now clock.Instant) time.Duration {
	if now < m.periodEnd {
		return min(m.current, m.previous)
	}
	return m.current
}

// congestionWindow bounds the unanswered lookup entries of one peer (journal/narrow-links.md). It triples per
// round trip while replies meet no queue, and halves per round trip while they do.
type congestionWindow struct {
	// size is 0 until the first entry.
	size, inFlightCount int
	// lastCount counts the unanswered entries of the last transmission.
	lastCount int
	// growthLimit keeps size near what has been used, in case the link narrows.
	growthLimit int
	// isFull is set from when the window fills until half of it is free, so that entries share datagrams.
	isFull bool
	// sentAt is the send time of the last entry, and activeAt the time of the last entry or reply.
	sentAt, activeAt  clock.Instant
	decayAt           clock.Instant
	ignoresDelayUntil clock.Instant
	shortestLatency   time.Duration
	// queuedLatency is the latency of the last reply if it met a queue, or 0.
	queuedLatency time.Duration
}

func (w *congestionWindow) getTimeoutInstant() clock.Instant {
	return w.activeAt.Add(max(minWindowTimeout, 2*w.shortestLatency, 2*w.queuedLatency))
}

// hasRoom reports whether an entry fits. A retransmission may use the room of a window that isBlocked.
func (w *congestionWindow) hasRoom(now clock.Instant) bool {
	if w.inFlightCount > 0 && now >= w.getTimeoutInstant() {
		w.inFlightCount, w.isFull = 0, false
	}
	return w.inFlightCount < max(w.size, minCongestionWindow)
}

// isBlocked reports whether first transmissions must wait.
func (w *congestionWindow) isBlocked(now clock.Instant) bool {
	return w.isFull && now < w.getTimeoutInstant()
}

// observeEntry counts an entry in a datagram whose send time is sentAt.
func (w *congestionWindow) observeEntry(now, sentAt clock.Instant) {
	if w.size == 0 || (now >= w.decayAt && w.size > initialCongestionWindow) {
		w.size = max(w.size>>(1+now.Sub(w.decayAt)/windowDecayInterval), initialCongestionWindow)
		w.decayAt = now.Add(windowDecayInterval)
	}
	w.inFlightCount++
	if w.lastCount++; sentAt != w.sentAt {
		w.lastCount = 1
	}
	w.sentAt, w.activeAt, w.isFull = sentAt, now, w.isFull || w.inFlightCount >= w.size
	if 2*w.inFlightCount >= w.size {
		w.decayAt, w.growthLimit = now.Add(windowDecayInterval), min(3*w.inFlightCount, maxCongestionWindow)
	}
}

// observeReply counts a reply with entryCount answers to a transmission at sentAt. baseLatency is the least
// recent latency of any peer, which follows a delay that is added to all paths.
func (w *congestionWindow) observeReply(now, sentAt clock.Instant, entryCount int, baseLatency time.Duration) {
	latency := now.Sub(sentAt)
	w.shortestLatency = min(cmp.Or(w.shortestLatency, latency), latency)
	if latency <= max(w.shortestLatency, baseLatency)*3/2+targetQueueDelay || now < w.ignoresDelayUntil {
		w.size, w.queuedLatency = max(w.size, min(w.size+2*entryCount, w.growthLimit)), 0
	} else {
		w.size, w.queuedLatency = max(w.size-(entryCount+1)/2, minCongestionWindow), min(latency, maxRoundTrip)
	}
	w.inFlightCount, w.activeAt = max(0, w.inFlightCount-entryCount), now
	// The entries of earlier transmissions that are still unanswered were lost.
	if sentAt == w.sentAt {
		w.lastCount = max(0, w.lastCount-entryCount)
		w.inFlightCount = w.lastCount
	}
	w.isFull = w.isFull && 2*w.inFlightCount > w.size
}
