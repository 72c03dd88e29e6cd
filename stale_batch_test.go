package volease_test

import (
	"context"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/engine/lookup"
	"github.com/jinhae-cloud/volease/voleasetest"
)

// One holder fails before each pass, and the third after it has answered in the second pass.
func TestLookupBatchDropsAnswerThatIsNotConfirmedAgain(t *testing.T) {
	t.Parallel()
	const maxAnswerAge = 600 * time.Millisecond
	f, holders, ids := newThreeHolderFixture(t)
	reader := f.NewReadOnlyClient()
	f.requireError("Close", holders[0].Close(), nil)
	var actual []volease.Holder
	var err error
	var returnedAt time.Time
	done := make(chan struct{})
	go func() {
		defer close(done)
		actual, err = reader.LookupBatch(f.ctx, ids)
		returnedAt = time.Now()
	}()
	lookupCount := uint64(0)
	for _, index := range []int{1, 2} {
		f.waitForLookup(reader, lookupCount, done)
		_, _ = reader.Lookup(f.ctx, ids[index]) // The batch has its answer when this one arrives.
		lookupCount = reader.Stats().Counters.Lookups
		f.requireError("Close", holders[index].Close(), nil)
	}
	closedAt := time.Now()
	<-done
	f.requireError("LookupBatch", err, nil)
	if age := returnedAt.Sub(closedAt); actual[2].Server != "" && age > maxAnswerAge {
		t.Errorf("LookupBatch named %q %s after it had stopped, expected unknown", actual[2].Server, age)
	}
}

// One holder delays its answer in the second pass, and another the refresh that this delay makes necessary.
func TestLookupBatchWaitsForDelayedConfirmation(t *testing.T) {
	t.Parallel()
	const refreshDelay = 300 * time.Millisecond
	f, holders, ids := newThreeHolderFixture(t)
	reader := f.NewReadOnlyClient()
	f.requireError("Close", holders[0].Close(), nil)
	var actual []volease.Holder
	var err error
	var duration time.Duration
	done := make(chan struct{})
	go func() {
		defer close(done)
		startedAt := time.Now()
		actual, err = reader.LookupBatch(f.ctx, ids)
		duration = time.Since(startedAt)
	}()
	lookupCount := uint64(0)
	var resumeFunctions []func()
	for _, index := range []int{1, 2} {
		f.waitForLookup(reader, lookupCount, done)
		_, _ = reader.Lookup(f.ctx, ids[index]) // The batch has its answer when this one arrives.
		lookupCount = reader.Stats().Counters.Lookups
		resumeFunctions = append(resumeFunctions, f.blockEventLoop(holders[index], ids[index]))
	}
	f.waitForLookup(reader, lookupCount, done)
	time.Sleep(refreshDelay)
	for index, resume := range resumeFunctions {
		resume()
		_, _ = reader.Lookup(f.ctx, ids[index+1])
	}
	<-done
	f.requireError("LookupBatch", err, nil)
	if actual[2].Server != "c" && duration < 2*lookup.DefaultTimeout {
		t.Errorf("LookupBatch named %q after %s, expected \"c\" or the timeout of both passes", actual[2].Server, duration)
	}
}

func newThreeHolderFixture(t *testing.T) (*fixture, []*volease.Client, []volease.VolumeID) {
	t.Helper()
	f := &fixture{Cluster: voleasetest.NewCluster(t, voleasetest.WithAcceptorCount(3), voleasetest.WithLeaseDuration(4*time.Second)), t: t, ctx: t.Context()}
	holders, ids := []*volease.Client{f.NewClient("a"), f.NewClient("b"), f.NewClient("c")}, f.generateIDs(3)
	for index, holder := range holders {
		f.id = ids[index]
		lease := f.acquire(holder)
		f.waitUntil("an answer would outlast a pass", func() bool { return lease.TimeLeft() > f.LeaseDuration()*3/4 })
	}
	return f, holders, ids
}

// waitForLookup returns when reader has started more than lookupCount lookups, or done is closed.
func (f *fixture) waitForLookup(reader *volease.Client, lookupCount uint64, done <-chan struct{}) {
	f.t.Helper()
	f.waitUntil("a lookup has started", func() bool {
		select {
		case <-done:
			return true
		default:
			return reader.Stats().Counters.Lookups > lookupCount
		}
	})
}

func (f *fixture) blockEventLoop(client *volease.Client, id volease.VolumeID) (resume func()) {
	ctx, resume := context.WithCancel(f.ctx)
	blocked := make(chan struct{})
	client.LookupAsync(id, 0, func(volease.Holder, error) {
		close(blocked)
		<-ctx.Done()
	})
	<-blocked
	return resume
}
