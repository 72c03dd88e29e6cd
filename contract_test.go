package volease_test

import (
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/engine/lookup"
)

func TestLeaseSetReturnsAllFinalEventsAtClose(t *testing.T) {
	f := newParallelFixture(t)
	ids := f.generateIDs(500)
	for range 20 {
		client := f.NewClient("c")
		set := client.NewLeaseSet()
		for _, id := range ids {
			f.requireError("Add", set.Add(id), nil)
		}
		var closing sync.WaitGroup
		closing.Go(func() { _ = client.Close() }) // The cleanup checks the error.
		finalCount := 0
		var err error
		for events := []volease.LeaseEvent(nil); err == nil; events, err = set.Next(f.ctx) {
			for _, event := range events {
				if event.Err != nil {
					finalCount++
				}
			}
		}
		closing.Wait()
		f.requireError("Next", err, volease.ErrClosed)
		if finalCount != len(ids) {
			t.Fatalf("Next returned %d final events before ErrClosed, expected %d", finalCount, len(ids))
		}
	}
}

func TestLookupAsyncCallsBackAtClose(t *testing.T) {
	f := newParallelFixture(t)
	for range 50 {
		client := f.NewReadOnlyClient()
		var callCount atomic.Int32
		client.LookupAsync(f.id, 0, func(volease.Holder, error) { callCount.Add(1) })
		f.requireError("Close", client.Close(), nil)
		if count := callCount.Load(); count != 1 {
			t.Fatalf("onResult was called %d times, expected once", count)
		}
	}
}

func TestWatcherAddRetriesVolumeAfterLimit(t *testing.T) {
	f := newParallelFixture(t)
	watchers := make([]*volease.Watcher, lookup.MaxWatchesPerVolume+1)
	for index := range watchers {
		var err error
		watchers[index], err = f.b.Watch(f.ctx, []volease.VolumeID{f.id})
		f.requireError("Watch", err, nil)
	}
	refused := watchers[lookup.MaxWatchesPerVolume]
	_, err := refused.Next(f.ctx)
	f.requireError("Next", err, volease.ErrLimit)
	watchers[0].Close()
	f.requireError("Add", refused.Add(f.id), nil)
	_, err = refused.Next(f.ctx)
	f.requireError("Next", err, nil)
}

func TestAcquireChecksItsOptions(t *testing.T) {
	f := newParallelFixture(t)
	_, err := f.a.Acquire(f.ctx, f.id, volease.WithKeepAliveTimeout(-time.Second))
	if err == nil || !strings.Contains(err.Error(), "WithKeepAliveTimeout") {
		t.Fatalf("Acquire with a negative timeout returned error %v, expected one that names the option", err)
	}
	f.acquire(f.a, volease.AcquireOption{})
}

func TestTryAcquireAfterStartReleaseIsNotHeldElsewhere(t *testing.T) {
	f := newParallelFixture(t)
	var callers sync.WaitGroup
	for _, id := range f.generateIDs(16) {
		callers.Go(func() {
			for range 50 {
				lease, err := f.a.TryAcquire(f.ctx, id)
				if errors.Is(err, volease.ErrHeld) {
					t.Errorf("TryAcquire of %s returned error %v, but no other call or server competes", id, err)
					return
				}
				if err == nil {
					lease.StartRelease()
				}
			}
		})
	}
	callers.Wait()
}

// The runtime's monitor sleeps in a process that has only run the event loop, and then preempts no computation.
func TestAnswersEnablePreemption(t *testing.T) {
	f := newParallelFixture(t)
	f.acquire(f.a)
	for name, startCall := range map[string]func(*volease.Client){
		"Watch":       func(client *volease.Client) { _, _ = client.Watch(f.ctx, []volease.VolumeID{f.id}) },
		"Lookup":      func(client *volease.Client) { _, _ = client.Lookup(f.ctx, f.id) },
		"LookupAsync": func(client *volease.Client) { client.LookupAsync(f.id, 0, func(volease.Holder, error) {}) },
		"TryAcquire":  func(client *volease.Client) { _, _ = client.TryAcquire(f.ctx, f.id) },
	} {
		client := f.NewClient("c")
		startCall(client)
		f.waitUntil(name+" wakes the runtime's monitor", func() bool { return volease.GetMonitorWakeups(client) > 0 })
	}
}
