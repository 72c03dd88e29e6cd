package netfault

import (
	"math/rand/v2"
	"time"
)

// headerBytes is the size of the IPv4 and UDP headers.
const headerBytes = 28

// maxCopyCount limits the deliveries of one datagram under overlapping rules.
const maxCopyCount = 16

// Packet describes one datagram.
type Packet struct {
	// Peer is the destination host in Send and the source host in Receive.
	Peer int32
	// Flow is the result of HashFlow for the source and the destination socket.
	Flow uint64
	// Size is the length of the UDP payload.
	Size int
}

// Delivery is one arrival of a datagram at its destination.
type Delivery struct {
	// Delay is the time from the call to Send, including the base delay.
	Delay time.Duration
	// IsStored is set if a hold or replay rule stores this copy in the network. It must be
	// delivered even if the sender or the receiver restarts in the meantime.
	IsStored bool
	// IsCorrupt is set if the copy must be passed to CorruptPayload.
	IsCorrupt  bool
	corruptBit int
}

// CorruptPayload flips one bit of payload if d.IsCorrupt is set.
func (d Delivery) CorruptPayload(payload []byte) {
	if d.IsCorrupt {
		payload[d.corruptBit/8] ^= 1 << (d.corruptBit % 8)
	}
}

// Endpoint is one host's attachment to the network. It is not safe for concurrent use.
type Endpoint struct {
	model  *Model
	host   int32
	random *rand.Rand
	states map[uint32]*ruleState // by Rule.ID; only for hold rules and bandwidth limits
}

type ruleState struct {
	heldCount                     int
	outboundIdleAt, inboundIdleAt time.Duration
}

// NewEndpoint returns an endpoint of host whose random draws depend on seed and host.
func (m *Model) NewEndpoint(host int32, seed uint64) *Endpoint {
	return &Endpoint{model: m, host: host, random: rand.New(rand.NewPCG(seed, uint64(host)))}
}

// Send returns the deliveries of a datagram sent at now, or none if it is lost. The result
// reuses the storage of deliveries.
func (e *Endpoint) Send(now time.Duration, packet Packet, deliveries []Delivery) []Delivery {
	deliveries = append(deliveries[:0], Delivery{Delay: e.model.GetBaseDelay(e.host, packet.Peer)})
	var heldUntil time.Duration
	for _, rule := range e.model.rules {
		if !rule.isSelected(now, e.host, packet.Peer) {
			continue
		}
		switch rule.Kind {
		case KindPartition:
			return deliveries[:0]
		case KindLink:
			deliveries = e.applyLinkRule(now, rule, packet, deliveries)
		case KindHold:
			state := e.getRuleState(rule)
			if rule.End >= Forever || state.heldCount >= rule.MaxPackets {
				return deliveries[:0]
			}
			state.heldCount++
			heldUntil = max(heldUntil, rule.End)
		case KindReplay:
			if len(deliveries) < maxCopyCount {
				delay := deliveries[0].Delay + rule.DeliverAfter.drawDuration(e.random)
				deliveries = append(deliveries, Delivery{Delay: delay, IsStored: true})
			}
		}
		if len(deliveries) == 0 {
			return deliveries
		}
	}
	if heldUntil > 0 {
		for index := range deliveries {
			deliveries[index].Delay += heldUntil - now
			deliveries[index].IsStored = true
		}
	}
	return deliveries
}

func (e *Endpoint) applyLinkRule(now time.Duration, rule *Rule, packet Packet, deliveries []Delivery) []Delivery {
	link := &rule.Link
	if !rule.isFlowSelected(packet.Flow) {
		return deliveries
	}
	isOversized := link.MaxPacketBytes > 0 && packet.Size+headerBytes > link.MaxPacketBytes
	if isOversized || e.drawEvent(link.Loss) {
		return deliveries[:0]
	}
	delay := link.Delay.drawDuration(e.random)
	if link.BitsPerSecond > 0 && rule.isQueuedAtSender(e.host, packet.Peer) {
		queueDelay, ok := enqueuePacket(now, link, packet.Size, &e.getRuleState(rule).outboundIdleAt)
		if !ok {
			return deliveries[:0]
		}
		delay += queueDelay
	}
	for index := range deliveries {
		deliveries[index].Delay += delay
	}
	if e.drawEvent(link.Duplicate) && len(deliveries) < maxCopyCount {
		duplicate := deliveries[0]
		duplicate.Delay += link.DuplicateDelay.drawDuration(e.random)
		deliveries = append(deliveries, duplicate)
	}
	if e.drawEvent(link.Corrupt) && packet.Size > 0 {
		deliveries[0].IsCorrupt = true
		deliveries[0].corruptBit = e.random.IntN(packet.Size * 8)
	}
	return deliveries
}

// Receive applies this host's inbound bandwidth limits to a datagram that arrives at now.
// It returns the additional delay, or false if the datagram is dropped.
func (e *Endpoint) Receive(now time.Duration, packet Packet) (delay time.Duration, ok bool) {
	for _, rule := range e.model.rules {
		if rule.Link.BitsPerSecond == 0 || !rule.isSelected(now, packet.Peer, e.host) ||
			rule.isQueuedAtSender(packet.Peer, e.host) || !rule.isFlowSelected(packet.Flow) {
			continue
		}
		queueDelay, ok := enqueuePacket(now, &rule.Link, packet.Size, &e.getRuleState(rule).inboundIdleAt)
		if !ok {
			return 0, false
		}
		delay += queueDelay
	}
	return delay, true
}

// enqueuePacket models a FIFO queue that drains at link.BitsPerSecond and is empty from
// *idleAt. It returns the time until the last bit is transmitted, or false if the queue is full.
func enqueuePacket(now time.Duration, link *Impairment, size int, idleAt *time.Duration) (time.Duration, bool) {
	start := max(now, *idleAt)
	if start-now > link.MaxQueueDelay {
		return 0, false
	}
	*idleAt = start + time.Duration(float64((size+headerBytes)*8)/link.BitsPerSecond*float64(time.Second))
	return *idleAt - now, true
}

func (e *Endpoint) drawEvent(probability float64) bool {
	return probability > 0 && e.random.Float64() < probability
}

func (e *Endpoint) getRuleState(rule *Rule) *ruleState {
	state := e.states[rule.ID]
	if state == nil {
		if e.states == nil {
			e.states = map[uint32]*ruleState{}
		}
		state = &ruleState{}
		e.states[rule.ID] = state
	}
	return state
}
