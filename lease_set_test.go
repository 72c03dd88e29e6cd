package volease_test

import (
	"context"
	"errors"
	"testing"

	"github.com/jinhae-cloud/volease"
)

// collectEvents returns the next count events of set.
func (f *fixture) collectEvents(set *volease.LeaseSet, count int) []volease.LeaseEvent {
	f.t.Helper()
	var all []volease.LeaseEvent
	for len(all) < count {
		events, err := set.Next(f.ctx)
		f.requireError("Next", err, nil)
		all = append(all, events...)
	}
	if len(all) > count {
		f.t.Fatalf("%d events, expected %d", len(all), count)
	}
	return all
}

// holdAll lets client acquire ids, and returns the set and the leases.
func (f *fixture) holdAll(client *volease.Client, ids []volease.VolumeID) (*volease.LeaseSet, map[volease.VolumeID]*volease.Lease) {
	f.t.Helper()
	set, leases := client.NewLeaseSet(), map[volease.VolumeID]*volease.Lease{}
	for _, id := range ids {
		f.requireError("Add", set.Add(id), nil)
	}
	for _, event := range f.collectEvents(set, len(ids)) {
		if f.requireError("a grant event", event.Err, nil); leases[event.ID] != nil || event.Lease.VolumeID() != event.ID {
			f.t.Fatalf("event %+v repeats or has another volume's lease", event)
		}
		leases[event.ID] = event.Lease
	}
	return set, leases
}

func TestLeaseSetReportsOneGrantAndOneEndPerVolume(t *testing.T) {
	f := newFixture(t)
	set, leases := f.holdAll(f.a, f.generateIDs(scaleCount(5000)))
	defer set.Close()
	for _, lease := range leases {
		lease.StartRelease()
	}
	for _, event := range f.collectEvents(set, len(leases)) {
		if f.requireError("a final event", event.Err, volease.ErrReleased); event.Lease != leases[event.ID] {
			t.Fatalf("event %+v repeats or has another lease", event)
		}
		delete(leases, event.ID)
	}
	_, err := set.Next(newCancelledContext(t))
	f.requireError("Next without events", err, context.Canceled)
}

func TestLeaseSetReportsRequestsThatEndWithoutGrant(t *testing.T) {
	f := newParallelFixture(t)
	f.acquire(f.b)
	set := f.a.NewLeaseSet()
	defer set.Close()
	requireFinalEvent := func(expected error) {
		t.Helper()
		event := f.collectEvents(set, 1)[0]
		if f.requireError("the event", event.Err, expected); event.ID != f.id || event.Lease != nil {
			t.Fatalf("event = %+v", event)
		}
	}
	f.requireError("TryAdd", set.TryAdd(f.id), nil)
	requireFinalEvent(volease.ErrHeld)
	f.requireError("Add", set.Add(f.id), nil)
	f.requireError("a second Add", set.Add(f.id), volease.ErrAlreadyAdded)
	set.Cancel(f.id)
	requireFinalEvent(volease.ErrCancelled)
}

func TestLeaseSetCloseKeepsOnlyReturnedLeases(t *testing.T) {
	f := newParallelFixture(t)
	f.acquire(f.b)
	ids := f.generateIDs(102)
	set, returned := f.holdAll(f.a, ids[:1])
	set.Cancel(ids[0])
	f.requireError("Add", set.Add(ids[1]), nil)
	f.waitUntil("the second lease is granted", func() bool { return f.a.Stats().HeldCount == 2 })
	// One request waits as a standby, and the grants of the others race with Close.
	for _, id := range append(ids[2:], f.id) {
		f.requireError("Add", set.Add(id), nil)
	}
	set.Close()
	f.waitUntil("one lease remains", func() bool {
		stats := f.a.Stats()
		return stats.HeldCount == 1 && stats.WaitingCount == 0
	})
	if !returned[ids[0]].IsValid() {
		t.Error("the returned lease has ended")
	}
	_, err := set.Next(f.ctx)
	f.requireError("Next", err, volease.ErrClosed)
	f.requireError("Add", set.Add(f.id), volease.ErrClosed)
}

func TestRequestIsGrantedAfterStopConfirming(t *testing.T) {
	f := newParallelFixture(t)
	lease := f.acquire(f.a)
	set := f.b.NewLeaseSet()
	defer set.Close()
	f.requireError("Add", set.Add(f.id), nil)
	f.waitUntil("the standby confirms", func() bool { return lease.ConfirmStandby(f.ctx) == nil })
	set.StopConfirming(f.id)
	f.waitUntil("the standby does not confirm", func() bool { return errors.Is(lease.ConfirmStandby(f.ctx), volease.ErrNoStandby) })
	lease.StartRelease()
	events, err := set.Next(f.ctx)
	f.requireError("Next", err, nil)
	f.requireError("the request", events[0].Err, nil)
}
