package protocol

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/clientengine"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
)

const (
	ipv4HeaderSize     = 28
	limitedVolumeCount = 2000
)

func exceedsSize(payloadSize int) testbed.Filter {
	return func(packet testbed.Packet) bool { return len(packet.Payload) > payloadSize }
}

// N8.
func TestLeasesAreKeptOnPathThatDropsLargeDatagrams(t *testing.T) {
	for _, mtu := range []int{1000, 576} {
		for direction, isAffected := range map[string]func(*wire.Header) bool{
			"both ways":      func(*wire.Header) bool { return true },
			"to acceptors":   func(header *wire.Header) bool { return !header.FromAcceptor },
			"from acceptors": func(header *wire.Header) bool { return header.FromAcceptor },
		} {
			t.Run(fmt.Sprintf("%d %s", mtu, direction), func(t *testing.T) {
				t.Parallel()
				c := newCell(t)
				c.Block(exceedsSize(mtu-ipv4HeaderSize), func(packet testbed.Packet) bool {
					header, _ := packet.Decode()
					return isAffected(&header)
				})
				holders := acquireVolumes(c.a, 0, limitedVolumeCount)
				c.waitForAllGrants(holders, grantTimeout)
				standbys := acquireVolumes(c.b, 0, limitedVolumeCount)
				// Each restart makes the servers send all terms and waiters again.
				for _, acceptor := range c.Acceptors {
					acceptor.Restart()
					c.RunFor(c.GetRestartWait() + 2*renewInterval)
				}
				c.requireHeld(holders...)
				c.a.Stop()
				c.waitForAllGrants(standbys, leaseDuration+grantTimeout)
				c.RunFor(2 * leaseDuration)
				c.requireHeld(standbys...)
			})
		}
	}
}

// N8.
func TestSizeLimitIsReportedAndEndsWithItsCause(t *testing.T) {
	c := newCell(t)
	var reported []netip.AddrPort
	server := c.AddServer("limited", func(config *clientengine.Config) {
		config.OnSizeLimit = func(peer netip.AddrPort) { reported = append(reported, peer) }
	})
	limited := c.Acceptors[0]
	limit := c.Block(to(limited), exceedsSize(1000-ipv4HeaderSize))
	holders := acquireVolumes(server, 0, limitedVolumeCount)
	if c.RunFor(time.Minute); !slices.Equal(reported, []netip.AddrPort{limited.Address()}) {
		t.Errorf("the reported peers are %v, expected only %s", reported, limited.Address())
	}
	limit.Remove()
	c.RunFor(time.Minute + renewInterval)
	large := c.Capture(to(limited), withKind(wire.KindRenew), exceedsSize(wire.SmallDatagramSize))
	limited.Restart()
	large.WaitForMatch(c.GetRestartWait() + leaseDuration)
	c.requireHeld(holders...)
}
