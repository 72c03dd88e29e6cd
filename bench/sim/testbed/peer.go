package testbed

import (
	"cmp"
	"encoding/binary"
	"net/netip"

	"github.com/jinhae-cloud/volease/bench/sim/kernel"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// Peer is a node with the cluster's keys and no engine. It sends exactly what the test tells it to,
// which serves for traces in which a proposer stalls or sends what the engine never would.
type Peer struct {
	*kernel.Node
	endpoint *wire.Endpoint
	testbed  *Testbed
	received []wire.Entry
	// LastReply is the header of the latest reply.
	LastReply wire.Header
	// Pushes holds the entries of all datagrams that were not replies. The peer acknowledges none.
	Pushes []wire.Entry
}

// AddPeer starts a peer that sends as a new proposer.
func (b *Testbed) AddPeer(name string) *Peer {
	identity := wire.Identity{Name: name}
	binary.LittleEndian.PutUint64(identity.Sender[:], b.random.Uint64())
	return b.AddPeerAs(identity)
}

// AddPeerAs starts a peer that sends as identity.
func (b *Testbed) AddPeerAs(identity wire.Identity) *Peer {
	p := &Peer{Node: b.addServerNode(), testbed: b}
	p.endpoint = wire.NewEndpoint(identity, b.Keyring, p.Node)
	p.Start(p)
	return p
}

// GetIdentity returns the identity with which the acceptor sends.
func (a *Acceptor) GetIdentity() wire.Identity { return wire.NewAcceptorIdentity(a.id) }

// BuildHeader returns the header of a request to the acceptor, with an exact stamp (R8).
func (a *Acceptor) BuildHeader(class transport.Class) wire.Header {
	return wire.Header{Class: class, Receiver: wire.NodeID(a.id), Stamp: paxoslease.Stamp{Incarnation: a.incarnation, Clock: a.Host().Now()}}
}

// Exchange sends entries under header, whose SentAt defaults to now. It runs for one round trip and
// returns the entries received in that time, apart from the lease layer's pushes.
func (p *Peer) Exchange(to netip.AddrPort, header wire.Header, entries ...wire.Entry) []wire.Entry {
	p.received = nil
	p.Submit(func(now clock.Instant) {
		header.SentAt = cmp.Or(header.SentAt, now)
		batch := p.endpoint.BeginRequest(to, header)
		for index := range entries {
			batch.Append(&entries[index])
		}
		batch.Finish()
	})
	p.testbed.RunFor(3 * Delay)
	return p.received
}

// OpenSession sends an acceptor a heartbeat, and returns the header of a request in the session that its reply names.
func (p *Peer) OpenSession(a *Acceptor) wire.Header {
	heartbeat := a.BuildHeader(transport.ClassRenewal)
	heartbeat.Packet = 1
	p.Exchange(a.Address(), heartbeat, wire.Entry{Kind: wire.KindHeartbeat})
	header := a.BuildHeader(transport.ClassAcquisition)
	header.Session = p.LastReply.Session
	return header
}

// Ask sends request to an acceptor, in the current session and epoch, and returns the answer without the
// tombstones that precede it. The answer's Kind is 0 if there is none.
func (p *Peer) Ask(a *Acceptor, request wire.Entry) wire.Entry {
	request.Epoch = p.testbed.Map.Cells[0].Epoch
	replies := p.Exchange(a.Address(), p.OpenSession(a), request)
	if len(replies) == 0 {
		return wire.Entry{}
	}
	return replies[len(replies)-1]
}

// Receive implements transport.Handler.
func (p *Peer) Receive(_ clock.Instant, datagram transport.Datagram) {
	header, entries := Packet{kernel.Message{Payload: append([]byte(nil), datagram.Payload...)}}.Decode()
	if header.IsReply {
		p.LastReply = header
	} else if header.Layer == wire.LayerLease {
		p.Pushes = append(p.Pushes, entries...)
		return
	}
	p.received = append(p.received, entries...)
}

// Advance implements transport.Handler.
func (*Peer) Advance(clock.Instant) clock.Instant { return clock.Never }
