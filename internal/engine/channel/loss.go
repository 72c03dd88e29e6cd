package channel

import (
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// ObserveReply takes a reply as the acknowledgement of its request, once all its datagrams have arrived (N2).
func (c *Channel) ObserveReply(now clock.Instant, peer *Peer, header *wire.Header) {
	received := answer{roundTrip: now.Sub(header.SentAt), priority: PriorityLow}
	beginsPeriod := false
	peer.isLatestReplyOnRenewalPort = header.Class == transport.ClassRenewal
	peer.pathSize.observeAck(wire.Ack{Packet: header.Packet})
	for index, f := range peer.sentPackets {
		if f.packet == header.Packet && f.reply.add(header) {
			received.priority = f.priority
			beginsPeriod = f.priority == PriorityHeartbeat && f.wasUnloaded
			if f.priority == PriorityHeartbeat && peer.BaseRoundTrip() == 0 {
				peer.SetBaseRoundTrip(c.estimateFirstBase(received.roundTrip, f.wasUnloaded))
			}
			c.acknowledge(now, peer, index, header.SentAt)
			break
		}
	}
	c.observeAnswer(now, peer, received, beginsPeriod)
}

// estimateFirstBase serves a node that may always be loaded. Its sample can include its own queue, unlike the
// shortest round trip to any peer.
func (c *Channel) estimateFirstBase(roundTrip time.Duration, wasUnloaded bool) time.Duration {
	if wasUnloaded {
		return roundTrip
	}
	return min(roundTrip, c.roundTrip.getBase())
}

// ObserveAck takes the acknowledgement of pushes in the header of a request, if it has one.
func (c *Channel) ObserveAck(now clock.Instant, peer *Peer, ack wire.Ack) {
	if ack.Packet == 0 {
		return
	}
	peer.pathSize.observeAck(ack)
	for index, f := range slices.Backward(peer.sentPackets) {
		if ack.Covers(f.packet) {
			c.acknowledge(now, peer, index, ack.SentAt)
		}
	}
	c.observeAnswer(now, peer, answer{roundTrip: now.Sub(ack.SentAt), priority: PriorityLow}, false)
}

// ObservePush schedules the acknowledgement of a request that gets no reply (N2). It returns false if the
// entries are to be ignored, as those of a duplicate.
func (c *Channel) ObservePush(now clock.Instant, peer *Peer, header *wire.Header) bool {
	peer.ackClass = header.Class
	if peer.ackAt == 0 {
		peer.ackAt = now.Add(c.computeAckDelay(now, peer))
	}
	c.scheduleTimer(peer)
	return peer.recordPush(header)
}

// computeAckDelay is short on an uncongested local path, where the delay alone would fill the sender's window.
func (c *Channel) computeAckDelay(now clock.Instant, peer *Peer) time.Duration {
	isLocal := peer.BaseRoundTrip() > 0 && peer.BaseRoundTrip() < timing.LocalRoundTrip
	if isLocal && peer.RoundTrip() < timing.SlotRoundTrip && !c.HasBacklog(now) {
		return timing.LocalRoundTrip
	}
	return min(timing.AckDelay, c.minLossTimeout/2)
}

// ObserveAlive makes peer responsive. It is for a datagram that is known not to be a replay.
func (c *Channel) ObserveAlive(peer *Peer) {
	if !peer.IsResponsive() {
		c.limiter.observeRecovery()
		c.declareAllLost(peer)
	}
	peer.timeoutCount = 0
	c.enqueuePending(peer)
}

// ExpediteProbe lets an unresponsive peer's next probe leave before the timeout of the last, and be repeated (N6).
func (c *Channel) ExpediteProbe(peer *Peer) {
	peer.isProbeExpedited = true
	c.declareAllLost(peer)
	c.enqueuePending(peer)
}

func (c *Channel) declareAllLost(peer *Peer) {
	for len(peer.sentPackets) > 0 {
		c.declareLost(peer, 0)
	}
}

func (c *Channel) acknowledge(now clock.Instant, peer *Peer, index int, sentAt clock.Instant) {
	f := peer.sentPackets[index]
	if f.isLarge {
		peer.pathSize = pathSize{}
	}
	if f.repeatCount > 0 && peer.RoundTrip() > 0 {
		c.limiter.observeRepeatOutcome(now, f, sentAt == f.sentAt)
	}
	peer.observeJitter(now.Sub(f.sentAt), f.isOvertaken && f.repeatCount == 0)
	c.limiter.observeDelivery(now, peer, f)
	c.shortenOvertakenTimeout(now, peer, index)
	c.removeSentPacket(peer, index)
	c.enqueuePending(peer)
}

// shortenOvertakenTimeout replaces the early repeats in a mass change (N6). A datagram that left before the answered one at
// index, in the same class, is in no queue, so it is lost once the variation of the round trip cannot explain its delay.
// An answer shortens only one timeout, so that a link which drops its excess gets at most twice what it delivers.
func (c *Channel) shortenOvertakenTimeout(now clock.Instant, peer *Peer, index int) {
	if !c.IsLoaded(now) || peer.isLate {
		return
	}
	for _, f := range peer.sentPackets[:index] {
		if f.class == peer.sentPackets[index].class && !f.isOvertaken {
			f.isOvertaken = true
			f.timeoutAt = min(f.timeoutAt, f.sentAt.Add(peer.roundTrip.computeUpperBound()+peer.jitter/2))
			return
		}
	}
}

func (c *Channel) observeRoundTrip(now clock.Instant, roundTrip time.Duration) {
	if c.periodEndsAt == 0 {
		c.roundTrip.setBase(timing.MaxRoundTrip)
	}
	beginsPeriod := now >= c.periodEndsAt
	if beginsPeriod {
		c.periodEndsAt = now.Add(timing.BasePeriod)
	}
	c.roundTrip.observe(roundTrip, beginsPeriod)
}

// ObserveResume tells that this process runs again after a pause. The answers to its earlier requests have waited
// in its own socket, so they are neither timely nor late (N4).
func (c *Channel) ObserveResume(now clock.Instant) { c.resumedAt = now }

// observeAnswer takes a round trip sample, and takes much earlier datagrams as lost. An answer that a later one has
// overtaken tells of a delay that is over.
func (c *Channel) observeAnswer(now clock.Instant, peer *Peer, received answer, beginsPeriod bool) {
	if sentAt := now.Add(-received.roundTrip); sentAt > peer.answeredSentAt && sentAt <= now {
		peer.wasLate = peer.isLate && (peer.wasLate || sentAt >= peer.answeredSentAt.Add(peer.RoundTrip()))
		peer.answeredSentAt = sentAt
		if sentAt >= c.resumedAt {
			peer.roundTrip.observe(received.roundTrip, beginsPeriod)
			c.observeRoundTrip(now, received.roundTrip)
			c.limiter.observeAnswer(now, peer, received)
		}
		for len(peer.sentPackets) > 0 && sentAt.Sub(peer.sentPackets[0].sentAt) > c.minLossTimeout {
			c.declareLost(peer, 0)
		}
		c.ObserveAlive(peer)
		peer.reevaluatePathSize()
	}
	c.scheduleTimer(peer)
}

// computeLossTimeout doubles after a timeout, and is then also the interval of probes. The round trip over all peers
// shows a new queue before that of each peer does, but slow members must not delay a quiet node's first retransmission.
func (c *Channel) computeLossTimeout(now clock.Instant, peer *Peer) time.Duration {
	upperBound := peer.roundTrip.computeUpperBound()
	if !peer.isLate {
		upperBound = min(upperBound, 2*(peer.RoundTrip()+c.minLossTimeout)) // The rest is from a delay that is over.
	}
	timeout := max(c.minLossTimeout<<min(peer.timeoutCount, 1), upperBound)
	if peer.timeoutCount > 0 || c.IsLoaded(now) || c.config.Layer == wire.LayerLookup {
		return max(timeout, c.RoundTrip()*3/2)
	}
	return timeout
}

func (c *Channel) handleTimer(now clock.Instant, peer *Peer) {
	for index, f := range slices.Backward(peer.sentPackets) {
		if now >= f.timeoutAt {
			if !peer.IsResponsive() && c.isOptional(now, peer, f) {
				f.items = f.items[:0]
			}
			c.countTimeout(now, peer, f)
			c.declareLost(peer, index)
		} else if now >= f.repeatAt {
			c.repeat(now, peer, f)
		}
	}
	c.enqueuePending(peer)
	if peer.ackAt != 0 && now >= peer.ackAt {
		c.unacknowledged = append(c.unacknowledged, peer)
	} else {
		c.scheduleTimer(peer)
	}
}

// sendAcks sends the due acknowledgements that no request has carried.
func (c *Channel) sendAcks(now clock.Instant) {
	for _, peer := range c.unacknowledged {
		if peer.ackAt != 0 {
			c.finishBatch(peer, c.beginBatch(now, peer, peer.ackClass, 0))
		}
	}
	c.unacknowledged = slices.Delete(c.unacknowledged, 0, len(c.unacknowledged))
}

// countTimeout counts the datagrams that were in flight together as one timeout.
func (c *Channel) countTimeout(now clock.Instant, peer *Peer, f *sentPacket) {
	c.Counters.Timeouts++
	if !f.isLarge {
		peer.pathSize.largeLossCount = 0 // The size does not explain this loss.
	}
	c.limiter.observeTimeout(now, peer)
	if f.sentAt >= peer.timedOutAt && f.sentAt > peer.answeredSentAt {
		peer.timedOutAt = now
		peer.timeoutCount = min(peer.timeoutCount+1, maxTimeoutCount)
	}
}

func (c *Channel) declareLost(peer *Peer, index int) {
	if peer.sentPackets[index].isLarge {
		peer.pathSize.largeLossCount++
	}
	if peer.sentPackets[index].class == transport.ClassRenewal {
		peer.renewalLossCount++
	}
	for _, lost := range peer.sentPackets[index].items {
		peer.pending[lost.sendQueue].add(lost.handle)
	}
	c.removeSentPacket(peer, index)
}

func (c *Channel) removeSentPacket(peer *Peer, index int) {
	f := peer.sentPackets[index]
	c.limiter.release(f)
	peer.sentPackets = slices.Delete(peer.sentPackets, index, index+1)
	c.idleSentPackets = append(c.idleSentPackets, f)
}

func (c *Channel) scheduleTimer(peer *Peer) {
	dueAt := clock.Never
	if peer.ackAt != 0 {
		dueAt = min(dueAt, peer.ackAt)
	}
	for _, f := range peer.sentPackets {
		dueAt = min(dueAt, f.repeatAt, f.timeoutAt)
	}
	if dueAt == clock.Never {
		c.timers.Stop(&peer.timer)
	} else {
		c.timers.Set(&peer.timer, dueAt)
	}
}
