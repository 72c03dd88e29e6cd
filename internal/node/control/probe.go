package control

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// With a round trip of 500 ms, ten transmissions of a probe can be answered in time.
const (
	probeInterval          = 100 * time.Millisecond
	probeTransmissionCount = 15
)

// ProbeStatus is GetStatus followed by a request to each UDP port of member, because leases use only those.
// If a port does not answer, the state is StateUDPUnreachable. A read-only credential probes only the lookup port.
func (c Client) ProbeStatus(ctx context.Context, member placement.Acceptor) (Status, error) {
	status, err := c.GetStatus(ctx, member)
	if err != nil || status.State == StateNoMap || c.DialContext != nil {
		return status, err
	}
	status.UnreachablePorts, err = listUnreachablePorts(ctx, c.Keyring, member)
	if err != nil {
		return Status{}, fmt.Errorf("probe the UDP ports of %s: %w", member.Address, err)
	}
	if len(status.UnreachablePorts) > 0 {
		status.State = StateUDPUnreachable
	}
	return status, nil
}

func listUnreachablePorts(ctx context.Context, keys *keyring.Keyring, member placement.Acceptor) ([]uint16, error) {
	classes := []transport.Class{transport.ClassLookup}
	if !keys.IsReadOnly() {
		classes = []transport.Class{transport.ClassRenewal, transport.ClassAcquisition, transport.ClassLookup}
	}
	return probePorts(ctx, keys, wire.Contact{Node: wire.NodeID(member.ID), Address: member.Address}, wire.KindLocate, classes)
}

// probePorts returns those ports of classes at which peer does not answer a request of kind.
func probePorts(ctx context.Context, keys *keyring.Keyring, peer wire.Contact, kind wire.Kind, classes []transport.Class) ([]uint16, error) {
	socket, err := net.ListenUDP("udp", nil)
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	var incarnation [16]byte
	rand.Read(incarnation[:])
	identity := wire.Identity{Sender: wire.BindOwner(incarnation, keys), Name: keys.ServerName}
	probe := &udpProbe{socket: socket, peer: peer, kind: kind, pendingClasses: classes}
	probe.endpoint = wire.NewEndpoint(identity, keys, probe)
	for count := 0; count < probeTransmissionCount && len(probe.pendingClasses) > 0; count++ {
		probe.sendRequests()
		err = errors.Join(probe.receiveReplies(), ctx.Err())
		if err != nil {
			return nil, err
		}
	}
	var ports []uint16
	for _, class := range probe.pendingClasses {
		ports = append(ports, peer.Address.Port()+uint16(class))
	}
	return ports, nil
}

// udpProbe asks one node about the zero key, which is no volume.
type udpProbe struct {
	socket         *net.UDPConn
	peer           wire.Contact
	kind           wire.Kind
	endpoint       *wire.Endpoint
	pendingClasses []transport.Class
}

// Send implements transport.Sender.
func (p *udpProbe) Send(class transport.Class, to netip.AddrPort, payload []byte) {
	// An error, such as that of a local firewall, leaves the class pending.
	_, _ = p.socket.WriteToUDPAddrPort(payload, netip.AddrPortFrom(to.Addr(), to.Port()+uint16(class)))
}

func (p *udpProbe) sendRequests() {
	for _, class := range p.pendingClasses {
		batch := p.endpoint.BeginRequest(p.peer.Address, wire.Header{Class: class, Layer: wire.LayerLookup, Receiver: p.peer.Node, ServerID: p.peer.ServerID})
		batch.Append(&wire.Entry{Kind: p.kind})
		batch.Finish()
	}
}

// receiveReplies returns after probeInterval, or when no class is pending.
func (p *udpProbe) receiveReplies() error {
	if err := p.socket.SetReadDeadline(time.Now().Add(probeInterval)); err != nil {
		return err
	}
	buffer := make([]byte, transport.MaxDatagramSize)
	for len(p.pendingClasses) > 0 {
		size, err := p.socket.Read(buffer)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return nil
		}
		if err != nil {
			return err
		}
		// Only peer knows the probe's identity, so every authentic datagram is its reply.
		p.pendingClasses = slices.DeleteFunc(p.pendingClasses, func(class transport.Class) bool {
			return p.endpoint.Open(transport.Datagram{Class: class, Payload: buffer[:size]}, new(wire.Message))
		})
	}
	return nil
}
