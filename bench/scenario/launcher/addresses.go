package launcher

import (
	"fmt"
	"io"
	"net"
	"net/netip"

	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/scenario"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// PortsPerHost is the number of consecutive ports that a host's acceptor and its server or VM process bind.
const PortsPerHost = 2 * transport.ClassCount

// addressesPerSubnet leaves out the last octets 0 and 255.
const addressesPerSubnet = 254

// maxReservationAttempts is far above the number of concurrent runs on one machine.
const maxReservationAttempts = 100

// ReserveLoopbackAddresses gives each host an address of its own in 127.0.0.0/8, with a port below the
// kernel's ephemeral range. Cells depend on addresses, so these follow from seed, unless a concurrent run
// has reserved them. The caller closes reservation after the run.
func ReserveLoopbackAddresses(seed uint64) (getAddress func(scenario.HostIndex) netip.AddrPort, reservation io.Closer, err error) {
	random := scenario.NewRandom(seed, "loopback addresses", 0)
	for range maxReservationAttempts {
		block, port := 1+random.Int32N(250), uint16(10000+random.IntN(20000))
		if reservation, err = net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, byte(block), 0, 255), Port: int(port)}); err != nil {
			continue
		}
		return func(host scenario.HostIndex) netip.AddrPort {
			subnet := host / addressesPerSubnet
			return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, byte(block + subnet/256), byte(subnet), byte(1 + host%addressesPerSubnet)}), port)
		}, reservation, nil
	}
	return nil, nil, fmt.Errorf("reserve loopback addresses: %w", err)
}

// getAddress returns the base address of one process.
func (l *launcher) getAddress(host scenario.HostIndex, role history.Role) netip.AddrPort {
	address := l.config.GetAddress(host)
	if role == history.RoleAcceptor {
		return address
	}
	return netip.AddrPortFrom(address.Addr(), address.Port()+transport.ClassCount)
}
