package launcher

import (
	"math/rand/v2"
	"net/netip"

	"github.com/jinhae-cloud/volease/internal/history"
	"github.com/jinhae-cloud/volease/internal/scenario"
	"github.com/jinhae-cloud/volease/internal/transport"
)

// PortsPerHost is the number of consecutive ports that a host's acceptor and its server or VM process bind.
const PortsPerHost = 2 * transport.ClassCount

// addressesPerSubnet leaves out the last octets 0 and 255.
const addressesPerSubnet = 254

// DrawLoopbackAddresses gives each host an address of its own in 127.0.0.0/8. The block and
// the port are random, so that concurrent runs do not collide, and the port is below the
// kernel's ephemeral range.
func DrawLoopbackAddresses() func(scenario.HostIndex) netip.AddrPort {
	block, port := 1+rand.N[int32](250), 10000+rand.N[uint16](20000)
	return func(host scenario.HostIndex) netip.AddrPort {
		subnet := host / addressesPerSubnet
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, byte(block + subnet/256), byte(subnet), byte(1 + host%addressesPerSubnet)}), port)
	}
}

// getAddress returns the base address of one process.
func (l *launcher) getAddress(host scenario.HostIndex, role history.Role) netip.AddrPort {
	address := l.config.GetAddress(host)
	if role == history.RoleAcceptor {
		return address
	}
	return netip.AddrPortFrom(address.Addr(), address.Port()+transport.ClassCount)
}
