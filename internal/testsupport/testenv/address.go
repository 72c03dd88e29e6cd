package testenv

import (
	"net/netip"
	"os"
	"testing"

	"github.com/jinhae-cloud/volease/internal/support/loopback"
)

// CreateShortDirectory returns a temporary directory whose path leaves room for a socket's name.
func CreateShortDirectory(t testing.TB) string {
	t.Helper()
	directory, err := os.MkdirTemp("", "volease") //nolint:usetesting // t.TempDir can exceed the limit on socket paths.
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := os.RemoveAll(directory); err != nil {
			t.Error(err)
		}
	})
	return directory
}

// FindFreeAddress is loopback.FindFreeAddress for tests.
func FindFreeAddress(t testing.TB) netip.AddrPort {
	t.Helper()
	address, err := loopback.FindFreeAddress()
	if err != nil {
		t.Fatal(err)
	}
	return address
}
