package volease_test

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/voleasetest"
)

// One holder fails before each pass, and the third after it has answered in the second pass.
func TestLookupBatchDropsAnswerThatIsNotConfirmedAgain(t *testing.T) {
	t.Parallel()
	const maxAnswerAge = 600 * time.Millisecond
	f := &fixture{Cluster: voleasetest.NewCluster(t, voleasetest.WithAcceptorCount(3), voleasetest.WithLeaseDuration(4*time.Second)), t: t, ctx: t.Context()}
	holders, ids := []*volease.Client{f.NewClient("a"), f.NewClient("b"), f.NewClient("c")}, f.generateIDs(3)
	for index, holder := range holders {
		f.id = ids[index]
		lease := f.acquire(holder)
		f.waitUntil("an answer would outlast a pass", func() bool { return lease.TimeLeft() > f.LeaseDuration()*3/4 })
	}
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
		f.waitUntil("a pass has started", func() bool {
			select {
			case <-done:
				return true
			default:
				return reader.Stats().Counters.Lookups > lookupCount
			}
		})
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
