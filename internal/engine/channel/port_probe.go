package channel

import (
	"math"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// portProbePacket is a packet number that no other request has.
const portProbePacket = math.MaxUint64 - 1

// SendPortProbe sends an acceptor one empty request on the port of class, outside the window and without
// retransmission. It uses wire.LayerLookup, in which it changes no state of the acceptor.
func SendPortProbe(now clock.Instant, endpoint *wire.Endpoint, peer *Peer, class transport.Class) {
	header := wire.Header{Class: class, Layer: wire.LayerLookup, Receiver: peer.Node, SentAt: now, Packet: portProbePacket}
	endpoint.BeginRequest(peer.Address, header).Finish()
}

// IsPortProbeReply reports whether header answers a request of SendPortProbe.
func IsPortProbeReply(header *wire.Header) bool {
	return header.Packet == portProbePacket && header.Layer == wire.LayerLookup && header.IsReply
}

// SendPortProbe calls the function of that name with the channel's endpoint.
func (c *Channel) SendPortProbe(now clock.Instant, peer *Peer, class transport.Class) {
	SendPortProbe(now, c.config.Endpoint, peer, class)
}
