package channel

import (
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/transport"
	"github.com/jinhae-cloud/volease/internal/support/timer"
)

// Priority orders the datagrams that wait for the window. A peer has one datagram in flight per priority,
// and more only while full ones are waiting (N3).
type Priority uint8

// The priorities, in order.
const (
	PriorityHeartbeat Priority = iota // has reserved slots
	PriorityUrgent                    // may overdraw the window, and then delays the lower priorities
	PriorityHigh
	PriorityNormal
	PriorityLow // and the lower ones yield; see ObserveLeaseBacklog
	PriorityLower
	PriorityLowest
	PriorityDeferred // fills the datagrams of the others, and has its own only once that is full

	priorityCount
	priorityProbe = priorityCount
	// Each priority has a queue for the timely peers at index 2*priority, and then one for the late peers.
	// probeQueue has the unresponsive ones, and callProbeQueue those of them for which a lookup call waits.
	probeQueue     = 2 * priorityProbe
	callProbeQueue = probeQueue + 1
	queueCount     = callProbeQueue + 1
)

const (
	heartbeatSlotCount = 64
	// fullItemCount is about the number of pending handles that fill a datagram.
	fullItemCount = 64
	// bulkItemCount is the number of handles in a datagram that shows a mass change.
	bulkItemCount = fullItemCount / 4
	// maxEncodedCount bounds the handles that one Advance sends or discards, to a few milliseconds.
	maxEncodedCount = 4096
	// These bound the entries of a probe (N5, N7) and of a request that is repeated early, in bytes.
	maxProbeSize    = 256
	maxRepeatedSize = 512
	// urgentBurstCount is the capacity of Channel.urgentBudget, which gains one datagram per second.
	urgentBurstCount = 16
)

// Config describes a Channel.
type Config struct {
	Endpoint *wire.Endpoint
	Layer    wire.Layer
	// SlotCount is the size of the window in wire.LayerLease, and the credit at rest in wire.LayerLookup, in datagrams.
	SlotCount int
	// MaxYieldTime bounds how long the channel yields after the end of a backlog. See ObserveLeaseBacklog.
	MaxYieldTime time.Duration
	// CompleteHeader sets the caller's fields of a request's header.
	CompleteHeader func(now clock.Instant, peer *Peer, header *wire.Header)
}

// Counters counts a Channel's datagrams.
type Counters struct {
	Timeouts uint64
	Repeats  uint64
}

// Channel sends the requests of one layer of a node.
type Channel struct {
	Counters   Counters
	config     Config
	sendQueues []*SendQueue
	// queues holds the peers that wait for the limiter.
	queues  [queueCount]queue[*Peer]
	limiter limiter
	// urgentBudget bounds sendUrgentBehindQueue. It covers one term's last second at all members, but adds little to a
	// lasting overload, in which further datagrams cost more leases than they save.
	urgentBudget budget
	// roundTrip covers all peers, because the lookup layer asks most of them rarely. Its period ends at periodEndsAt.
	roundTrip       roundTripEstimator
	periodEndsAt    clock.Instant
	yield           yieldPeriod
	minLossTimeout  time.Duration
	timers          timer.Heap[*Peer]
	sentCount       uint64
	encodedCount    int
	idleSentPackets []*sentPacket
	// backgroundSentAt is the time of the last lookup datagram of PriorityLow or lower.
	backgroundSentAt clock.Instant
	// loadedUntil ends the time without repeats. See observeLoad.
	loadedUntil clock.Instant
	// saturatedUntil follows a datagram that has left handles behind. Until then a larger window would carry more bytes.
	saturatedUntil clock.Instant
	// resumedAt is the instant of the last ObserveResume.
	resumedAt clock.Instant
	// unacknowledged holds, during Advance, the peers whose acknowledgement is due.
	unacknowledged []*Peer
}

// New returns a Channel without send queues.
func New(config Config) *Channel {
	c := &Channel{config: config, minLossTimeout: timing.MinLossTimeout}
	c.urgentBudget = budget{tokenInterval: time.Second, refillTime: urgentBurstCount * time.Second}
	if config.Layer == wire.LayerLookup {
		c.limiter = newCreditLimiter(c)
	} else {
		c.limiter = newWindowLimiter(c)
	}
	return c
}

// SetRenewInterval shortens the timeouts for short leases.
func (c *Channel) SetRenewInterval(interval time.Duration) {
	c.minLossTimeout = min(timing.MinLossTimeout, interval/2)
}

// Encoder appends the entries that peer needs for handle now, which may be none. They must fit one
// datagram. It may be called again at any time, its entries may be discarded, and it must not call Mark.
type Encoder func(now clock.Instant, peer *Peer, handle uint32, batch *wire.Batch)

// SendQueue is one kind of pending work. Its handles are small indexes that the caller defines.
type SendQueue struct {
	// IsOptional, if set, reports whether handle can wait for the caller's next Mark. It is then not repeated early,
	// and an unresponsive peer gets it only once (N5, N6).
	IsOptional func(now clock.Instant, peer *Peer, handle uint32) bool
	// IsExpiring, if set, reports whether handle would miss its deadline after a loss timeout. It is then repeated
	// early also during a mass change (N6).
	IsExpiring func(handle uint32) bool

	channel  *Channel
	index    uint32
	priority Priority
	class    transport.Class
	encode   Encoder
}

// AddSendQueue returns a new send queue. A datagram is filled from the send queues of its class and the lower ones, in the order of their
// creation, which must be that of their priorities.
func (c *Channel) AddSendQueue(priority Priority, class transport.Class, encode Encoder) *SendQueue {
	sendQueue := &SendQueue{channel: c, index: uint32(len(c.sendQueues)), priority: priority, class: class, encode: encode}
	c.sendQueues = append(c.sendQueues, sendQueue)
	return sendQueue
}

// Mark makes handle pending for peer (N1).
func (l *SendQueue) Mark(peer *Peer, handle uint32) {
	for int(l.index) >= len(peer.pending) {
		peer.pending = append(peer.pending, pendingSet{})
	}
	peer.pending[l.index].add(handle)
	l.enqueueIfDue(peer)
}

// IsIdle reports whether peer has acknowledged all handles of the send queue.
func (l *SendQueue) IsIdle(peer *Peer) bool {
	return peer.countPending(l) == 0 && !slices.ContainsFunc(peer.sentPackets, func(f *sentPacket) bool {
		return slices.ContainsFunc(f.items, func(sent item) bool { return sent.sendQueue == l.index })
	})
}

func (l *SendQueue) enqueueIfDue(peer *Peer) {
	if count := peer.countPending(l); count >= fullItemCount || (count > 0 && l.priority != PriorityDeferred) {
		l.channel.enqueue(peer, l.priority)
	}
}

// NewPeer returns a peer. The channel refers to it only while it has work.
func (c *Channel) NewPeer(contact wire.Contact) *Peer {
	// No packet number of an earlier Peer for the same node is used again.
	peer := &Peer{Contact: contact, lastPacket: c.sentCount}
	peer.timer.Value = peer
	return peer
}

// Cancel discards all that is pending for peer or in flight to it.
func (c *Channel) Cancel(peer *Peer) {
	for len(peer.sentPackets) > 0 {
		c.removeSentPacket(peer, 0)
	}
	peer.pending = nil
	c.scheduleTimer(peer)
}

// Suspect makes peer unresponsive, so that it takes no slot until it is heard from.
func (c *Channel) Suspect(peer *Peer) {
	peer.timeoutCount = maxTimeoutCount
	c.enqueuePending(peer)
}

// DeclareFailed is Suspect, and also frees the slots of the datagrams in flight to peer.
func (c *Channel) DeclareFailed(peer *Peer) {
	c.declareAllLost(peer)
	c.scheduleTimer(peer)
	c.Suspect(peer)
}

func (c *Channel) enqueue(peer *Peer, priority Priority) {
	index := 2 * priority
	if !peer.IsResponsive() {
		index = probeQueue
		if c.isCall(priority) {
			index = callProbeQueue
		}
	} else if c.config.Layer == wire.LayerLookup && (peer.isLate || (priority >= PriorityLow && peer.timeoutCount > 0)) {
		index++
	}
	if !peer.isQueued[index] {
		peer.isQueued[index] = true
		c.queues[index].push(peer)
	}
}

// isCall reports whether priority is that of a lookup call, which does not yield.
func (c *Channel) isCall(priority Priority) bool {
	return c.config.Layer == wire.LayerLookup && (priority == PriorityHigh || priority == PriorityNormal)
}

func (c *Channel) dequeue(index Priority) *Peer {
	peer := c.queues[index].pop()
	peer.isQueued[index] = false
	return peer
}

// enqueuePending must follow every event that may allow another datagram to peer.
func (c *Channel) enqueuePending(peer *Peer) {
	for _, sendQueue := range c.sendQueues[:len(peer.pending)] {
		sendQueue.enqueueIfDue(peer)
	}
}

// RoundTrip returns the smoothed round trip over all peers.
func (c *Channel) RoundTrip() time.Duration { return c.roundTrip.smoothed }

// TimelyRoundTrip returns RoundTrip without most of what queues and slow peers add to it.
func (c *Channel) TimelyRoundTrip() time.Duration {
	return min(c.RoundTrip(), c.roundTrip.getBase()*3/2+timing.MaxQueueDelay/2)
}

// GetQueueDelay returns what queues and slow peers add to RoundTrip.
func (c *Channel) GetQueueDelay() time.Duration { return max(0, c.RoundTrip()-c.roundTrip.getBase()) }

// observeLoad stops repeats. During a mass change, silence is more likely a queue than a loss.
func (c *Channel) observeLoad(now clock.Instant) { c.loadedUntil = now.Add(timing.MaxRoundTrip) }

// isOptional reports whether all handles of f are.
func (c *Channel) isOptional(now clock.Instant, peer *Peer, f *sentPacket) bool {
	return !slices.ContainsFunc(f.items, func(sent item) bool {
		isOptional := c.sendQueues[sent.sendQueue].IsOptional
		return isOptional == nil || !isOptional(now, peer, sent.handle)
	})
}

// isExpiring reports whether any handle of f is.
func (c *Channel) isExpiring(f *sentPacket) bool {
	return slices.ContainsFunc(f.items, func(sent item) bool {
		isExpiring := c.sendQueues[sent.sendQueue].IsExpiring
		return isExpiring != nil && isExpiring(sent.handle)
	})
}

// IsLoaded reports whether the node has recently taken part in a mass change.
func (c *Channel) IsLoaded(now clock.Instant) bool { return now < c.loadedUntil }

// IsCongested reports whether a new request would probably wait, for the limiter or in the network.
func (c *Channel) IsCongested(now clock.Instant) bool {
	return c.limiter.isReduced() || c.HasBacklog(now)
}

// IsOverloaded reports whether the node has bulk work for a network that answers late. A longer path alone is no overload.
func (c *Channel) IsOverloaded(now clock.Instant) bool {
	return c.IsLoaded(now) && c.limiter.isMostlyLate()
}

// HasBacklog reports whether a peer waits for the limiter.
func (c *Channel) HasBacklog(now clock.Instant) bool {
	for index := 2 * PriorityHigh; index < probeQueue; index++ {
		if c.queues[index].getLength() > 0 {
			return now < c.findSendTime(now, index)
		}
	}
	return false
}

// Advance handles timeouts, sends what the limiter admits, and returns when it must be called again.
func (c *Channel) Advance(now clock.Instant) clock.Instant {
	c.encodedCount = 0
	c.timers.RunDue(now, c.handleTimer)
	for index := range probeQueue {
		for now >= c.findSendTime(now, index) && c.encodedCount < maxEncodedCount {
			c.sendRequest(now, c.dequeue(index), index/2)
		}
	}
	for _, index := range [...]Priority{callProbeQueue, probeQueue} {
		for now >= c.findSendTime(now, index) && c.encodedCount < maxEncodedCount {
			c.sendProbe(now, c.dequeue(index))
		}
	}
	next := c.limiter.advance(now)
	c.sendAcks(now)
	if c.encodedCount >= maxEncodedCount {
		return now
	}
	next = min(next, c.timers.FindNext())
	for index := range queueCount {
		// A peer that a later queue's datagram has enqueued again is served when that one is acknowledged or lost.
		if sendAt := c.findSendTime(now, index); sendAt > now {
			next = min(next, sendAt)
		}
	}
	return next
}

func (c *Channel) findSendTime(now clock.Instant, index Priority) clock.Instant {
	if c.queues[index].getLength() == 0 {
		return clock.Never
	}
	sendAt := c.limiter.findSendTime(now, index/2)
	if index/2 >= PriorityLow && index != callProbeQueue {
		return max(sendAt, c.findYieldEnd())
	}
	return sendAt
}
