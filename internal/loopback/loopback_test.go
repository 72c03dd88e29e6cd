package loopback

import (
	"net"
	"testing"
)

func TestProbeAddressRejectsBoundPort(t *testing.T) {
	address, err := FindFreeAddress()
	if err != nil {
		t.Fatal(err)
	}
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: address.Addr().AsSlice(), Port: int(address.Port()) + 2})
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	if probeAddress(address) == nil {
		t.Errorf("probeAddress(%v) succeeded although port+2 is bound", address)
	}
}
