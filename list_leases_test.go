package volease_test

import (
	"testing"

	"github.com/jinhae-cloud/volease"
)

func TestListLeasesReturnsEachHeldLeaseOnce(t *testing.T) {
	const setSize = 1100 // more than one page
	f := newFixture(t)
	f.acquire(f.b)
	set := f.a.NewLeaseSet()
	defer set.Close()
	for _, id := range append(f.generateIDs(setSize), f.id) {
		f.requireError("Add", set.Add(id), nil)
	}
	expected := map[*volease.Lease]bool{}
	var released *volease.Lease
	for len(expected) < setSize {
		events, err := set.Next(f.ctx)
		f.requireError("Next", err, nil)
		for _, event := range events {
			f.requireError("the acquisition", event.Err, nil)
			expected[event.Lease] = true
			released = event.Lease
		}
	}
	released.StartRelease()
	delete(expected, released)

	leases, err := f.a.ListLeases(f.ctx)
	f.requireError("ListLeases", err, nil)
	for _, lease := range leases {
		if !expected[lease] {
			t.Errorf("%v is listed twice, or is not held", lease.VolumeID())
		}
		delete(expected, lease)
	}
	if len(expected) > 0 {
		t.Errorf("%d held leases are not listed", len(expected))
	}
	f.requireError("Close", f.a.Close(), nil)
	_, err = f.a.ListLeases(f.ctx)
	f.requireError("ListLeases", err, volease.ErrClosed)
}
