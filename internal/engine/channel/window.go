package channel

import (
	"math"
	"math/bits"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

const (
	// slotSize is one slot of a window, in the unit of its arithmetic.
	slotSize = 256
	// lateSlotCount is the size of a window whose answers are late, which a longer path also explains.
	// The proposes to a majority still leave together.
	lateSlotCount = 3
	// minSlotCount is its size behind a queue that overflows.
	minSlotCount = 2
	// localSizeFactor, times Config.SlotCount, bounds a window whose answers have queued for less than timing.LocalRoundTrip.
	localSizeFactor = 8
	// On a long path such a window gains growthDatagramCount per answer and loses twice that per timeout. It thus grows
	// while fewer than a third of the exchanges fail.
	growthDatagramCount = 2
	// tokensPerSlot, times Config.SlotCount, is the rate of probes per second, and that of early repeats.
	tokensPerSlot = 4
	// stallTimeout without a departure makes a full window stalled.
	stallTimeout = timing.RepeatInterval / 2
)

// window bounds the datagrams in flight to all peers (N4).
type window struct{ used, size int }

// computeCost returns the part of a window that one datagram takes. On a long path it spends most of its
// time in no queue.
func computeCost(baseRoundTrip time.Duration) int {
	return max(1, int(slotSize*int64(timing.SlotRoundTrip)/int64(timing.SlotRoundTrip+baseRoundTrip)))
}

// windowLimiter is the limiter of the lease layer. Probes and repeats have budgets outside its windows.
type windowLimiter struct {
	channel                   *Channel
	window, heartbeatWindow   window
	probeBudget, repeatBudget budget
	answeredAt, stalledAt     clock.Instant
	// lateAnswers has a bit for each of the latest answers, which is set if it was late.
	lateAnswers uint8
	// latePeer gave the latest late answer, at lateAt. otherLateAt is the time of the latest from any other peer.
	latePeer            *Peer
	lateAt, otherLateAt clock.Instant
}

func newWindowLimiter(c *Channel) *windowLimiter {
	return &windowLimiter{
		channel:         c,
		window:          window{size: c.config.SlotCount * slotSize},
		heartbeatWindow: window{size: heartbeatSlotCount * slotSize},
		probeBudget:     newBudget(tokensPerSlot * c.config.SlotCount),
		repeatBudget:    newBudget(tokensPerSlot * c.config.SlotCount),
	}
}

func (l *windowLimiter) getMaxSize() int { return l.channel.config.SlotCount * slotSize }

func (l *windowLimiter) isReduced() bool { return l.window.size < l.getMaxSize() }

func (l *windowLimiter) isMostlyLate() bool { return 2*bits.OnesCount8(l.lateAnswers) > 8 }

func (l *windowLimiter) getWindow(priority Priority) *window {
	if priority == PriorityHeartbeat {
		return &l.heartbeatWindow
	}
	return &l.window
}

func (l *windowLimiter) findSendTime(now clock.Instant, priority Priority) clock.Instant {
	switch w := l.getWindow(priority); {
	case priority == priorityProbe && now < l.probeBudget.findNextToken():
		return l.channel.truncateProbeTime(l.probeBudget.findNextToken().Add(l.channel.minLossTimeout - 1))
	case priority == priorityProbe || priority == PriorityUrgent || w.used < w.size:
		return now
	default:
		return clock.Never
	}
}

// advance gives one timely peer a turn if the window has stalled, so that slow peers cannot block the others (N4).
func (l *windowLimiter) advance(now clock.Instant) clock.Instant {
	if !l.channel.HasBacklog(now) {
		return clock.Never
	}
	for priority := PriorityHigh; priority < priorityCount && now >= l.stalledAt; priority++ {
		for _, peer := range l.channel.queues[2*priority].list() {
			if !peer.isRepeatedlyLate() && !peer.hasSentPacket(priority) && l.channel.sendRequest(now, peer, priority) {
				l.shrinkWindow(minSlotCount) // Its answer must not make the window grow.
				return l.stalledAt
			}
		}
	}
	if now >= l.stalledAt {
		l.stalledAt = now.Add(stallTimeout)
	}
	return l.stalledAt
}

func (l *windowLimiter) shrinkWindow(slotCount int) {
	l.window.size = max(min(l.window.size*8/9, l.getMaxSize()), slotCount*slotSize)
}

// observeTimeout takes a loss amid late answers for the overflow of a queue. A link that drops its excess without
// a queue shows only in the share of losses.
func (l *windowLimiter) observeTimeout(now clock.Instant, peer *Peer) {
	if l.latePeer != nil && now.Sub(l.lateAt) < timing.MaxRoundTrip && peer.IsResponsive() {
		l.window.size = max(l.window.size/2, minSlotCount*slotSize)
	} else if peer.hasLongPath() && l.window.size > l.getMaxSize() {
		l.window.size = max(l.window.size-2*growthDatagramCount*computeCost(peer.BaseRoundTrip()), l.getMaxSize())
	}
}

func (l *windowLimiter) getMinPendingCount(now clock.Instant, peer *Peer, priority Priority) int {
	isPathLong := priority <= PriorityNormal && len(peer.sentPackets)*computeCost(peer.BaseRoundTrip()) < slotSize/2
	switch w := l.getWindow(priority); {
	case priority > PriorityUrgent && l.hasOwnQueue(now, peer):
		return math.MaxInt
	case priority > PriorityUrgent && peer.isBehindQueue(now):
		return fullItemCount
	case priority == PriorityUrgent && !l.channel.HasBacklog(now), priority != PriorityHeartbeat && (isPathLong || 8*w.used < w.size):
		return 1 // On a long path the answers come too late, and on an idle node their acknowledgement may be delayed.
	case 3*w.used < 2*w.size:
		return fullItemCount
	default:
		return math.MaxInt // The last third is for peers with nothing in flight, so that slow peers cannot take it all.
	}
}

// admitRepeat lets a node with a backlog repeat only its renewals.
func (l *windowLimiter) admitRepeat(now clock.Instant, peer *Peer, f *sentPacket) bool {
	return !peer.isLate && (f.priority <= PriorityUrgent || !l.channel.HasBacklog(now)) && l.repeatBudget.take(now)
}

func (l *windowLimiter) observeSent(now clock.Instant, peer *Peer, f *sentPacket) {
	if f.isBulk {
		l.channel.observeLoad(now)
	}
	f.wasUnloaded = l.window.used == 0 || (now >= l.channel.saturatedUntil && !l.isReduced())
	if l.window.used == 0 && now.Sub(l.answeredAt) > timing.LocalRoundTrip {
		l.window.size = min(l.window.size, l.getMaxSize()) // Many nodes may start their next burst together.
	}
	if !peer.IsResponsive() {
		// Probes slow down as much as the window does.
		tokenCount := max(1, int(peer.RoundTrip()/l.channel.minLossTimeout)) * max(l.getMaxSize(), l.window.size) / l.window.size
		l.probeBudget.spend(now, tokenCount)
		peer.extraProbeTokenCount = tokenCount - 1
		return
	}
	if f.priority > PriorityUrgent {
		l.stalledAt = now.Add(stallTimeout)
	}
	f.cost = computeCost(peer.BaseRoundTrip())
	l.getWindow(f.priority).used += f.cost
}

// observeAnswer moves the window to lateSlotCount while most answers are late.
// It exceeds Config.SlotCount only while there is next to no queue, because a wake-up per datagram then costs more,
// and lost datagrams or a long path would otherwise bound bulk work.
func (l *windowLimiter) observeAnswer(now clock.Instant, peer *Peer, received answer) {
	l.answeredAt = now
	peer.isLate = received.computeQueueDelay(peer.BaseRoundTrip()) > timing.MaxQueueDelay
	l.lateAnswers <<= 1
	if peer.isLate {
		l.observeLateAnswer(now, peer)
	} else {
		l.probeBudget.refund(peer.extraProbeTokenCount) // The queue for which the probe was charged is gone.
	}
	peer.extraProbeTokenCount = 0
	switch w := &l.window; {
	case peer.isLate && w.size > lateSlotCount*slotSize:
		l.shrinkWindow(lateSlotCount)
	case peer.isLate:
		w.size = min(w.size+w.size/32, lateSlotCount*slotSize)
	case received.roundTrip < timing.LocalRoundTrip && peer.hasFullDatagram():
		w.size = min(w.size+w.size/4, localSizeFactor*l.getMaxSize())
	case w.size <= l.getMaxSize():
		w.size = min(w.size+w.size/8, l.getMaxSize())
	case received.roundTrip >= timing.LocalRoundTrip && !peer.isLongPathUnqueued(received.roundTrip):
		w.size = max(w.size/2, l.getMaxSize())
	}
}

// observeDelivery lets bulk work that uses the window enlarge it on a long path without a queue.
func (l *windowLimiter) observeDelivery(now clock.Instant, peer *Peer, f *sentPacket) {
	w := &l.window
	isBulkBound := f.isBulk && w.size >= l.getMaxSize() && 3*w.used >= w.size
	if isBulkBound && peer.isLongPathUnqueued(now.Sub(f.sentAt)) {
		w.size = min(w.size+growthDatagramCount*f.cost, localSizeFactor*l.getMaxSize())
	}
}

func (l *windowLimiter) observeLateAnswer(now clock.Instant, peer *Peer) {
	l.lateAnswers |= 1
	if peer != l.latePeer {
		l.latePeer = peer
		l.otherLateAt = l.lateAt
	}
	l.lateAt = now
}

func (l *windowLimiter) hasOwnQueue(now clock.Instant, peer *Peer) bool {
	return peer == l.latePeer && peer.isRepeatedlyLate() && peer.isBehindQueue(now) && now.Sub(l.otherLateAt) > 2*peer.RoundTrip()
}

// observeRepeatOutcome charges more for the repeats of a datagram that was in a queue, to which they only add.
func (l *windowLimiter) observeRepeatOutcome(now clock.Instant, f *sentPacket, isSpurious bool) {
	const spuriousTokenCount = 3
	if isSpurious {
		l.repeatBudget.spend(now, spuriousTokenCount*f.repeatCount)
	} else {
		l.repeatBudget.refund(1)
	}
}

func (l *windowLimiter) release(f *sentPacket) {
	l.getWindow(f.priority).used -= f.cost
	f.cost = 0
}

// observeRecovery lets the end of a partition reach all peers in a few round trips.
func (l *windowLimiter) observeRecovery() { l.probeBudget.refund(2) }
