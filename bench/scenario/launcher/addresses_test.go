package launcher

import (
	"io"
	"net/netip"
	"os"
	"testing"
)

func TestLoopbackAddressesFollowSeedUnlessReserved(t *testing.T) {
	reserveAddress := func() (netip.AddrPort, io.Closer) {
		getAddress, reservation, err := ReserveLoopbackAddresses(uint64(os.Getpid()) << 32)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = reservation.Close() })
		return getAddress(0), reservation
	}
	first, reservation := reserveAddress()
	concurrent, _ := reserveAddress()
	if err := reservation.Close(); err != nil {
		t.Fatal(err)
	}
	if later, _ := reserveAddress(); concurrent == first || later != first {
		t.Errorf("the first run got %v, a concurrent one %v and a later one %v; expected only the concurrent one to differ", first, concurrent, later)
	}
}
