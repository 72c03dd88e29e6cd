package volease_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
	"github.com/jinhae-cloud/volease/voleasetest"
)

func lookUpAsync(client *volease.Client, id volease.VolumeID, timeout time.Duration) (volease.Holder, error) {
	var holder volease.Holder
	result := make(chan error, 1)
	client.LookupAsync(id, timeout, func(found volease.Holder, err error) {
		holder = found
		result <- err
	})
	err := <-result
	return holder, err
}

func TestLookupNamesHolderOrReportsUnknown(t *testing.T) {
	f := newParallelFixture(t)
	clients := []*volease.Client{f.a, f.b, f.NewReadOnlyClient()}
	requireHolder := func(expected volease.Holder, expectedError error) {
		t.Helper()
		for _, client := range clients {
			holder, err := client.Lookup(f.ctx, f.id)
			asyncHolder, asyncError := lookUpAsync(client, f.id, 0)
			if holder != expected || asyncHolder != expected || !errors.Is(err, expectedError) || !errors.Is(asyncError, expectedError) {
				t.Fatalf("on %s: Lookup = %v, %v and LookupAsync = %v, %v; expected %v", client.Name(), holder, err, asyncHolder, asyncError, expected)
			}
		}
	}
	requireHolder(volease.Holder{}, volease.ErrUnknown)
	for _, client := range clients[:2] {
		lease := f.acquire(client)
		requireHolder(volease.Holder{Server: client.Name(), Token: lease.Token()}, nil)
		f.requireError("Release", lease.Release(f.ctx), nil)
	}
	requireHolder(volease.Holder{}, volease.ErrUnknown)
}

func TestLookupOfDeadHolderEndsWithContextOrTimeout(t *testing.T) {
	f := newParallelFixture(t)
	f.acquire(f.a)
	f.requireError("Close", f.a.Close(), nil)
	_, err := f.b.Lookup(newCancelledContext(t), f.id)
	f.requireError("Lookup", err, volease.ErrUnknown)
	f.requireError("Lookup", err, context.Canceled)
	_, err = lookUpAsync(f.b, f.id, time.Millisecond)
	f.requireError("LookupAsync", err, volease.ErrUnknown)
}

func TestLookupAsyncAcceptsLongestTimeout(t *testing.T) {
	f := newParallelFixture(t)
	f.acquire(f.a)
	_, err := lookUpAsync(f.b, f.id, math.MaxInt64)
	f.requireError("LookupAsync", err, nil)
}

func TestLookupBatchAnswersEachID(t *testing.T) {
	f := newFixture(t)
	ids := f.generateIDs(scaleCount(3000))
	_, leases := f.holdAll(f.a, ids[:scaleCount(2000)])
	holders, err := f.NewReadOnlyClient().LookupBatch(f.ctx, append(ids, ids[0]))
	f.requireError("LookupBatch", err, nil)
	for index, id := range append(ids, ids[0]) {
		var expected volease.Holder
		if lease := leases[id]; lease != nil {
			expected = volease.Holder{Server: "a", Token: lease.Token()}
		}
		if holders[index] != expected {
			t.Fatalf("holder %d = %v, expected %v", index, holders[index], expected)
		}
	}
	_, err = f.b.LookupBatch(f.ctx, slices.Repeat(ids[:1], volease.MaxLookupBatch+1))
	f.requireError("LookupBatch above the limit", err, volease.ErrLimit)
	if holders, err := f.b.LookupBatch(f.ctx, nil); len(holders) != 0 || err != nil {
		t.Errorf("LookupBatch without IDs = %v, %v", holders, err)
	}
}

// Two holders fail, one before each pass. A try can also fail on a busy machine, so the test repeats it.
func TestLookupBatchNamesHealthyHolderOfShortLease(t *testing.T) {
	t.Parallel()
	f := &fixture{Cluster: voleasetest.NewCluster(t, voleasetest.WithAcceptorCount(3), voleasetest.WithLeaseDuration(time.Second)), t: t, ctx: t.Context()}
	reader := f.NewReadOnlyClient()
	f.waitUntil("a batch names the healthy holder", func() bool {
		holders, ids := []*volease.Client{f.NewClient("a"), f.NewClient("b"), f.NewClient("c")}, f.generateIDs(3)
		for index, holder := range holders {
			f.id = ids[index]
			f.acquire(holder)
		}
		_, err := reader.LookupBatch(f.ctx, ids)
		f.requireError("LookupBatch", err, nil)
		f.requireError("Close", holders[1].Close(), nil)
		defer time.AfterFunc(f.LeaseDuration()*3/4, func() { _ = holders[2].Close() }).Stop()
		actual, err := reader.LookupBatch(f.ctx, ids)
		f.requireError("LookupBatch", err, nil)
		return actual[0].Server == "a"
	})
}

// waitForHolders reads watcher until each of ids has been observed with server.
func (f *fixture) waitForHolders(watcher *volease.Watcher, server string, ids ...volease.VolumeID) {
	f.t.Helper()
	pending := map[volease.VolumeID]bool{}
	for _, id := range ids {
		pending[id] = true
	}
	for len(pending) > 0 {
		for _, observation := range f.readObservations(watcher) {
			if observation.Holder.Server == server {
				delete(pending, observation.ID)
			}
		}
	}
}

func (f *fixture) readObservations(watcher *volease.Watcher) []volease.Observation {
	f.t.Helper()
	observations, err := watcher.Next(f.ctx)
	f.requireError("Next", err, nil)
	return observations
}

func (f *fixture) watch(client *volease.Client, ids ...volease.VolumeID) *volease.Watcher {
	f.t.Helper()
	watcher, err := client.Watch(f.ctx, ids)
	f.requireError("Watch", err, nil)
	return watcher
}

func TestWatcherFollowsThousandsOfVolumesThroughFailover(t *testing.T) {
	f := newFixture(t)
	ids := f.generateIDs(scaleCount(2000))
	watcher := f.watch(f.NewReadOnlyClient(), ids...)
	f.waitForHolders(watcher, "", ids...)
	f.holdAll(f.a, ids)
	for range 2 {
		f.waitForHolders(watcher, "a", ids...)
	}
	f.requireError("Close", f.a.Close(), nil)
	f.holdAll(f.b, ids)
	f.waitForHolders(watcher, "b", ids...)
}

func TestWatcherAddsRemovesAndCloses(t *testing.T) {
	f := newParallelFixture(t)
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	watcher, err := f.b.Watch(ctx, nil)
	f.requireError("Watch", err, nil)
	_, err = watcher.Next(newCancelledContext(t))
	f.requireError("Next with an ended context", err, context.Canceled)
	removed := f.GenerateVolumeID("removed")
	f.requireError("Add with an invalid ID", watcher.Add(f.GenerateVolumeID("refused"), volease.VolumeID{}), volease.ErrInvalidVolumeID)
	f.requireError("Add", watcher.Add(f.id, removed, f.id), nil)
	watcher.Remove(removed)
	for range 3 {
		if observations := f.readObservations(watcher); len(observations) != 1 || observations[0].ID != f.id {
			t.Fatalf("observations = %+v, expected one of %s", observations, f.id)
		}
	}
	cancel()
	f.waitUntil("the client watches nothing", func() bool { return f.b.Stats().WatchCount == 0 })
	_, err = watcher.Next(f.ctx)
	f.requireError("Next", err, volease.ErrClosed)
	watcher.Close()
	f.requireError("Add", watcher.Add(f.id), volease.ErrClosed)
}

func TestWatcherReportsLimit(t *testing.T) {
	f := newParallelFixture(t)
	for range 1024 {
		f.watch(f.b, f.id)
	}
	_, err := f.watch(f.b, f.id).Next(f.ctx)
	f.requireError("Next", err, volease.ErrLimit)
}

// The watcher's event loop stalls too, so no newer answer replaces the one that names a.
func TestSlowConsumerGetsNoOutdatedAnswer(t *testing.T) {
	f := newParallelFixture(t)
	lease, vm := f.acquire(f.a), f.NewReadOnlyClient()
	watcher := f.watch(vm, f.id)
	f.waitForHolders(watcher, "a", f.id)
	count := vm.Stats().Counters.RelayedConfirmations
	f.waitUntil("an answer waits for Next", func() bool { return vm.Stats().Counters.RelayedConfirmations > count })
	stalled, resumed := make(chan struct{}), make(chan struct{})
	vm.LookupAsync(f.id, 0, func(volease.Holder, error) {
		close(stalled)
		<-resumed
	})
	<-stalled
	lease.Abandon()
	f.acquire(f.b)
	calledAt := vm.Now()
	observations, err := watcher.Next(newCancelledContext(t))
	close(resumed)
	if !errors.Is(err, context.Canceled) {
		t.Fatalf("Next returned %+v, %v from before the lease moved", observations, err)
	}
	if observation := f.readObservations(watcher)[0]; observation.Holder.Server == "a" || (observation.Holder.Server != "" && observation.AskedAt < calledAt) {
		t.Errorf("the first observation after the stall at %d is %+v", calledAt, observation)
	}
}

// With leases of 1 s, the first answer runs out while the batch waits for the dead holder.
func TestDeadHolderDoesNotHideOthersInBatch(t *testing.T) {
	t.Parallel()
	cluster := voleasetest.NewCluster(t, voleasetest.WithLeaseDuration(time.Second))
	testenv.StartDelayMonitor(t).RequireTimedPromise(t, maxPromptDelay, func() func() error {
		f := &fixture{Cluster: cluster, t: t, ctx: t.Context(), a: cluster.NewClient("a"), b: cluster.NewClient("b")}
		ids := f.generateIDs(2)
		return func() error {
			f.holdAll(f.a, ids[:1])
			f.holdAll(f.b, ids[1:])
			f.requireError("Close", f.b.Close(), nil)
			holders, err := f.NewReadOnlyClient().LookupBatch(f.ctx, ids)
			if f.requireError("LookupBatch", err, nil); holders[0].Server == "b" || holders[1].Server != "" {
				t.Fatalf("LookupBatch = %v, expected a and unknown", holders) // No delay excuses a wrong answer.
			}
			if holders[0].Server != "a" {
				return fmt.Errorf("LookupBatch = %v, expected a and unknown", holders)
			}
			return nil
		}
	})
}
