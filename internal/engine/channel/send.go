package channel

import (
	"math"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// sendRequest gives peer its turn in the window, if N3 allows. It reports whether a datagram has left.
func (c *Channel) sendRequest(now clock.Instant, peer *Peer, priority Priority) bool {
	minPendingCount := 1
	if peer.hasSentPacket(priority) {
		minPendingCount = c.limiter.getMinPendingCount(now, peer, priority)
	}
	if !peer.IsResponsive() {
		return false
	}
	maxSize := math.MaxInt
	if c.limiter.hasOwnQueue(now, peer) {
		maxSize = maxProbeSize
	}
	for _, sendQueue := range c.sendQueues {
		if sendQueue.priority == priority && peer.countPending(sendQueue) >= minPendingCount {
			return c.transmit(now, peer, sendQueue, maxSize)
		}
	}
	return priority == PriorityUrgent && c.IsLoaded(now) && c.sendUrgentBehindQueue(now, peer)
}

// sendUrgentBehindQueue sends a late peer a small datagram that N3 would hold back in a mass change, if a handle cannot wait.
// A full queue may have dropped the one in flight, whose loss timeout would take half the time that a new term has left, or more (P7).
func (c *Channel) sendUrgentBehindQueue(now clock.Instant, peer *Peer) bool {
	if len(peer.sentPackets) == 0 || !peer.isLate {
		return false
	}
	latest := peer.sentPackets[len(peer.sentPackets)-1]
	if latest.timeoutAt.Sub(latest.sentAt) < timing.UrgentTimeLeft/2 || now.Sub(latest.sentAt) <= peer.RoundTrip()/4 {
		return false
	}
	for _, sendQueue := range c.sendQueues {
		if sendQueue.priority != PriorityUrgent || sendQueue.IsOptional == nil || peer.countPending(sendQueue) == 0 {
			continue
		}
		isRequired := func(handle uint32) bool { return !sendQueue.IsOptional(now, peer, handle) }
		if slices.ContainsFunc(peer.pending[sendQueue.index].list(), isRequired) && c.urgentBudget.take(now) {
			return c.transmit(now, peer, sendQueue, maxProbeSize)
		}
	}
	return false
}

// sendProbe sends an unresponsive peer one small datagram at a time, outside the window (N5). Only
// PriorityUrgent need not wait for the timeout of the previous one.
func (c *Channel) sendProbe(now clock.Instant, peer *Peer) {
	if peer.IsResponsive() {
		return
	}
	isUrgent := slices.ContainsFunc(c.sendQueues, func(sendQueue *SendQueue) bool {
		return sendQueue.priority == PriorityUrgent && peer.countPending(sendQueue) > 0
	})
	// The urgent handles that have not fit this instant's probe would otherwise replace it without end.
	if count := len(peer.sentPackets); count > 0 && (!isUrgent || peer.sentPackets[count-1].sentAt == now) {
		return
	}
	c.declareAllLost(peer)
	for _, sendQueue := range c.sendQueues {
		if peer.countPending(sendQueue) > 0 && c.transmit(now, peer, sendQueue, maxProbeSize) {
			return
		}
	}
}

// truncateProbeTime makes the probes of all peers share wake-ups, which cost more than their datagrams.
func (c *Channel) truncateProbeTime(instant clock.Instant) clock.Instant {
	return clock.Instant(time.Duration(instant).Truncate(c.minLossTimeout))
}

// transmit sends one datagram with the priority and class of sendQueue, and reports whether there was anything to send.
func (c *Channel) transmit(now clock.Instant, peer *Peer, sendQueue *SendQueue, maxSize int) bool {
	f := c.allocateSentPacket()
	*f = sentPacket{
		packet: peer.lastPacket + 1, priority: sendQueue.priority, class: sendQueue.class, items: f.items[:0],
		sentAt: now, repeatAt: clock.Never, timeoutAt: now.Add(c.computeLossTimeout(now, peer)),
	}
	batch := c.beginBatch(now, peer, f.class, f.packet)
	batch.Header.IsProbe = !peer.IsResponsive()
	if batch.Header.IsProbe {
		f.timeoutAt = c.truncateProbeTime(f.timeoutAt)
	}
	if batch.Header.IsProbe && f.class == transport.ClassRenewal && f.packet%2 == 0 {
		batch.Header.Class = getAlternateClass(f.class)
	}
	batch.Header.HasBacklog = !c.fillBatch(now, peer, f, batch, maxSize)
	if batch.Header.HasBacklog {
		c.saturatedUntil = now.Add(timing.MaxRoundTrip)
	}
	c.enqueuePending(peer)
	if len(f.items) == 0 {
		batch.Discard()
		c.idleSentPackets = append(c.idleSentPackets, f)
		return false
	}
	if f.class == transport.ClassRenewal && peer.renewalLossCount > 0 { // N9
		peer.renewalLossCount--
		if !batch.Header.IsProbe && (!peer.isLatestReplyOnRenewalPort || peer.renewalLossCount%2 == 0) {
			f.class = getAlternateClass(f.class)
			batch.Header.Class = f.class
		}
	}
	isRepeatable := batch.Len() <= maxRepeatedSize || (c.config.Layer == wire.LayerLookup && c.isExpiring(f))
	if (peer.IsResponsive() || peer.isProbeExpedited) && isRepeatable {
		f.repeatAt = now.Add(peer.roundTrip.computeExpected() + timing.RepeatInterval)
	}
	f.isLarge = !batch.Header.IsSizeLimited && batch.IsLarge()
	f.isBulk = f.priority != PriorityHeartbeat && len(f.items) >= bulkItemCount
	peer.isProbeExpedited = false
	c.sentCount++
	c.limiter.observeSent(now, peer, f)
	peer.lastPacket = f.packet
	peer.sentPackets = append(peer.sentPackets, f)
	// Outside a mass change, a window that other peers fill hardly delays a timely one (N4).
	if peer.isLate || c.IsLoaded(now) {
		batch.Header.HasBacklog = batch.Header.HasBacklog || c.HasBacklog(now)
	}
	c.finishBatch(peer, batch)
	c.probePathSize(now, peer, f.class)
	return true
}

// fillBatch moves pending handles to f, and reports whether all fit.
func (c *Channel) fillBatch(now clock.Instant, peer *Peer, f *sentPacket, batch *wire.Batch, maxSize int) bool {
	maxSize = min(maxSize, batch.LimitToOneDatagram())
	for _, sendQueue := range c.sendQueues {
		for sendQueue.class >= f.class && peer.countPending(sendQueue) > 0 {
			pending := &peer.pending[sendQueue.index]
			handle := pending.list()[0]
			size := batch.Len()
			sendQueue.encode(now, peer, handle, batch)
			if size > 0 && batch.Len() > maxSize {
				batch.Truncate(size)
				return false
			}
			pending.removeFirst()
			c.encodedCount++
			if batch.Len() > size {
				f.items = append(f.items, item{sendQueue.index, handle})
			} else if c.encodedCount >= maxEncodedCount {
				return false
			}
		}
	}
	return true
}

// repeat sends f again, with its packet number, if the node is otherwise idle and has the budget (N6).
func (c *Channel) repeat(now clock.Instant, peer *Peer, f *sentPacket) {
	const maxRepeatCount = 4
	f.repeatAt = clock.Never
	// A step or an expiring handle must not wait for a timeout because of a load that has already been sent.
	isLoaded := c.IsLoaded(now) && ((f.priority != PriorityUrgent && !c.isExpiring(f)) || c.HasBacklog(now))
	if isLoaded || c.isOptional(now, peer, f) || !c.limiter.admitRepeat(now, peer, f) {
		return
	}
	batch := c.beginBatch(now, peer, f.class, f.packet)
	maxSize := batch.LimitToOneDatagram()
	for _, sent := range f.items {
		c.sendQueues[sent.sendQueue].encode(now, peer, sent.handle, batch)
	}
	if batch.Len() > maxSize {
		batch.Discard()
		return
	}
	batch.Header.IsProbe = !peer.IsResponsive()
	c.Counters.Repeats++
	f.repeatCount++
	if f.repeatCount%2 == 1 {
		batch.Header.Class = getAlternateClass(f.class)
	}
	if f.repeatCount < maxRepeatCount {
		f.repeatAt = now.Add(timing.RepeatInterval)
	}
	c.finishBatch(peer, batch)
}

// SendUnacknowledged sends three copies of entry at once, outside the window and on two ports. It is for a node
// that is about to stop, and so cannot retransmit.
func (c *Channel) SendUnacknowledged(now clock.Instant, peer *Peer, entry *wire.Entry) {
	for _, class := range []transport.Class{transport.ClassRenewal, transport.ClassAcquisition, transport.ClassRenewal} {
		batch := c.beginBatch(now, peer, class, 0)
		batch.Header.IsProbe = true // The receiver must not count the node as alive for longer.
		batch.Append(entry)
		c.finishBatch(peer, batch)
	}
}

// getAlternateClass returns the class for every second retransmission. Its ports may take another path.
func getAlternateClass(class transport.Class) transport.Class {
	switch class {
	case transport.ClassRenewal:
		return transport.ClassAcquisition
	case transport.ClassAcquisition:
		return transport.ClassRenewal
	default:
		return class
	}
}

func (c *Channel) beginBatch(now clock.Instant, peer *Peer, class transport.Class, packet uint64) *wire.Batch {
	header := wire.Header{Class: class, Layer: c.config.Layer, ReaderID: peer.ReaderID, Receiver: peer.Node, SentAt: now, Packet: packet}
	header.ServerID = peer.ServerID
	header.IsSizeLimited = peer.pathSize.isLimited
	if peer.ackAt != 0 {
		header.Ack = peer.received
	}
	batch := c.config.Endpoint.BeginRequest(peer.Address, header)
	c.config.CompleteHeader(now, peer, &batch.Header)
	return batch
}

func (c *Channel) finishBatch(peer *Peer, batch *wire.Batch) {
	batch.Finish()
	peer.ackAt = 0
	c.scheduleTimer(peer)
}

func (c *Channel) allocateSentPacket() *sentPacket {
	last := len(c.idleSentPackets) - 1
	if last < 0 {
		return &sentPacket{}
	}
	f := c.idleSentPackets[last]
	c.idleSentPackets = c.idleSentPackets[:last]
	return f
}
