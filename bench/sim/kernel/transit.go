package kernel

import (
	"time"

	"github.com/jinhae-cloud/volease/bench/scenario/netfault"
)

// transitStage is the next step on a datagram's path. The network lies between the two bottlenecks.
type transitStage uint8

const (
	stageOutboundBottleneck transitStage = iota
	stageInboundBottleneck
	stageInboundLink
	stageSocket
)

// startTransit carries a datagram that leaves the node at departure.
func (n *Node) startTransit(departure time.Duration, header packetHeader, payload []byte) {
	shard := n.host.shard
	if shard.world.findBottleneck(n.host.index, header.destination.hostIndex) == nil {
		n.crossNetwork(departure, header, payload)
		return
	}
	// The queue's order is that of the departures, which a busy CPU can put far ahead of the current time.
	queued := shard.allocatePacket(header, stageOutboundBottleneck, payload)
	shard.queue.push(event{at: departure, order: n.takeOrder(), node: n, packet: queued})
}

// handleDeparture passes a datagram of the node through its own bottleneck.
func (n *Node) handleDeparture(now time.Duration, queued *packet) {
	shard := n.host.shard
	delay, isAdmitted := shard.world.hostBottlenecks[n.host.index].enqueueDatagram(now)
	if isAdmitted {
		n.crossNetwork(now+delay, queued.packetHeader, queued.payload)
	}
	shard.freePacket(queued)
}

// crossNetwork queues the arrival of each copy of a datagram that the network delivers.
func (n *Node) crossNetwork(departure time.Duration, header packetHeader, payload []byte) {
	shard := n.host.shard
	destination := header.destination
	if n.host.endpoint == nil {
		shard.deliveries = append(shard.deliveries[:0], netfault.Delivery{Delay: shard.world.config.Delay})
	} else {
		outgoing := netfault.Packet{Peer: destination.hostIndex, Flow: header.flow, Size: len(payload)}
		shard.deliveries = n.host.endpoint.Send(n.host.GetTime(), outgoing, shard.deliveries)
	}
	for _, delivery := range shard.deliveries {
		sent := shard.allocatePacket(header, stageInboundBottleneck, payload)
		delivery.CorruptPayload(sent.payload)
		arrival := event{at: departure + max(delivery.Delay, minDelay), order: n.takeOrder(), node: destination.node, packet: sent}
		shard.route(arrival, shard.world.hostShards[destination.hostIndex])
	}
}

// passInboundStages reports whether arrival reaches the socket now. Otherwise it has been dropped, or
// queued as a later event.
func (n *Node) passInboundStages(now time.Duration, arrival *packet) bool {
	for arrival.stage != stageSocket {
		delay, isAdmitted := n.enterInboundStage(now, arrival)
		if !isAdmitted {
			n.host.shard.freePacket(arrival)
			return false
		}
		arrival.stage++
		if delay > 0 {
			n.host.shard.queue.push(event{at: now + delay, order: n.takeOrder(), node: n, packet: arrival})
			return false
		}
	}
	return true
}

func (n *Node) enterInboundStage(now time.Duration, arrival *packet) (delay time.Duration, isAdmitted bool) {
	host := n.host
	if arrival.stage == stageInboundBottleneck {
		if bottleneck := host.shard.world.findBottleneck(host.index, arrival.fromHost); bottleneck != nil {
			return bottleneck.enqueueDatagram(now)
		}
	} else if host.endpoint != nil {
		return host.endpoint.Receive(now, netfault.Packet{Peer: arrival.fromHost, Flow: arrival.flow, Size: len(arrival.payload)})
	}
	return 0, true
}
