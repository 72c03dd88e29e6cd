package volease_test

import (
	"testing"

	"github.com/jinhae-cloud/volease"
)

func TestCloseCompletesStartedReleases(t *testing.T) {
	f := newFixture(t)
	client := f.openClient("closing", func(*volease.Config) {})
	leases := make([]*volease.Lease, 500)
	for index, id := range f.generateIDs(len(leases)) {
		lease, err := client.Acquire(t.Context(), id)
		f.requireError("Acquire", err, nil)
		leases[index] = lease
	}
	for _, lease := range leases {
		lease.StartRelease()
	}
	f.requireError("Close", client.Close(), nil)
	for _, lease := range leases { // The result is ErrClosed unless a majority has acknowledged.
		f.requireError("Release after Close", lease.Release(t.Context()), nil)
	}
}
