package node

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/jinhae-cloud/volease/bench/scenario/netfault"
	"github.com/jinhae-cloud/volease/bench/scenario/sharedstate"
)

// retransmissionInterval is how often a blocked TCP connection tries the path again.
const retransmissionInterval = 250 * time.Millisecond

// Dialer opens TCP connections that stall while the network model blocks their path, or while
// the peer is powered off. It is safe for concurrent use.
type Dialer struct {
	host    int32
	mutex   sync.Mutex
	network networkView
}

// NewDialer returns the dialer of host.
func NewDialer(state *sharedstate.State, host int32, roundTrips netfault.RoundTrips) *Dialer {
	return &Dialer{host: host, network: newNetworkView(state, roundTrips)}
}

// DialContext connects to an acceptor of the fleet.
func (d *Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	parsed, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	peer, isKnown := d.network.state.FindSocket(parsed)
	if !isKnown {
		return nil, fmt.Errorf("dial %s: the address is outside the fleet", address)
	}
	if err := d.waitUntilReachable(ctx, peer.Host); err != nil {
		return nil, fmt.Errorf("dial %s: %w", address, err)
	}
	connection, err := (&net.Dialer{}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	lifetime, cancel := context.WithCancel(context.Background())
	return &faultConnection{Conn: connection, dialer: d, peer: peer.Host, lifetime: lifetime, cancel: cancel}, nil
}

func (d *Dialer) waitUntilReachable(ctx context.Context, peer int32) error {
	for !d.CanConnect(d.host, peer) {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(retransmissionInterval):
		}
	}
	return nil
}

// CanConnect reports whether host, which need not be that of d, can open a connection to peer now.
func (d *Dialer) CanConnect(host, peer int32) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := d.network.update(sharedstate.ReadReferenceClock())
	return d.network.model.CanConnect(now, host, peer) && !d.network.state.GetHost(peer).IsPoweredOff.Load()
}

// faultConnection holds back data in both directions while the peer is unreachable. Only Close
// ends that wait, which is how net/http cancels a request.
type faultConnection struct {
	net.Conn
	dialer   *Dialer
	peer     int32
	lifetime context.Context
	cancel   context.CancelFunc
}

func (c *faultConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if c.dialer.waitUntilReachable(c.lifetime, c.peer) != nil {
		return 0, net.ErrClosed
	}
	return byteCount, err
}

func (c *faultConnection) Write(buffer []byte) (int, error) {
	if c.dialer.waitUntilReachable(c.lifetime, c.peer) != nil {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(buffer)
}

func (c *faultConnection) Close() error {
	c.cancel()
	return c.Conn.Close()
}
