package testenv

import (
	"net/netip"
	"testing"

	"github.com/jinhae-cloud/volease/internal/loopback"
)

// FindFreeAddress is loopback.FindFreeAddress for tests.
func FindFreeAddress(t testing.TB) netip.AddrPort {
	t.Helper()
	address, err := loopback.FindFreeAddress()
	if err != nil {
		t.Fatal(err)
	}
	return address
}
