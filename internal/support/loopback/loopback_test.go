package loopback

import (
	"context"
	"net"
	"os"
	"os/exec"
	"sync"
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

func TestAddressIsFreeWhileProcessesStart(t *testing.T) {
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for range 4 {
		group.Go(func() {
			for ctx.Err() == nil {
				if err := exec.Command(os.Args[0], "-test.list=^$").Run(); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	for range 500 {
		address, err := FindFreeAddress()
		if err == nil {
			err = probeAddress(address)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}
