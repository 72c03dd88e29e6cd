// Package loopback finds base addresses for nodes that run on this machine.
package loopback

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"syscall"
)

const (
	// portsPerNode is the number of consecutive UDP ports that one node binds.
	portsPerNode    = 3
	maxBindAttempts = 100
	// The port range is below the kernel's default ephemeral range, so no outgoing connection
	// takes a port between the check and its use.
	firstPort = 10000
	portCount = 20000
)

// FindFreeAddress returns a random address in 127.0.0.0/8 whose TCP port, UDP port and next
// two UDP ports are free. The address is not reserved; it is one of about 3 * 10^11.
func FindFreeAddress() (netip.AddrPort, error) {
	var err error
	for range maxBindAttempts {
		host := netip.AddrFrom4([4]byte{127, drawOctet(), drawOctet(), drawOctet()})
		address := netip.AddrPortFrom(host, firstPort+rand.N[uint16](portCount))
		if err = probeAddress(address); err == nil {
			return address, nil
		}
	}
	return netip.AddrPort{}, fmt.Errorf("no free loopback address in %d attempts: %w", maxBindAttempts, err)
}

func drawOctet() byte { return 1 + rand.N[byte](254) }

func probeAddress(address netip.AddrPort) error {
	// Package os forks once without ForkLock, to test for pidfd support. FindProcess completes that.
	if self, err := os.FindProcess(os.Getpid()); err == nil {
		_ = self.Release()
	}
	// A child process that is forked meanwhile would keep the sockets bound until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(address))
	if err != nil {
		return err
	}
	if err := listener.Close(); err != nil {
		return err
	}
	for offset := range uint16(portsPerNode) {
		socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(address.Addr(), address.Port()+offset)))
		if err != nil {
			return err
		}
		if err := socket.Close(); err != nil {
			return err
		}
	}
	return nil
}
