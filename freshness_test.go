package volease_test

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease"
)

// The lease moves after the batch has its first answer, while the batch waits for a dead holder.
func TestLookupBatchConfirmsAnswersThatWaited(t *testing.T) {
	f := newFixture(t)
	dead := f.NewClient("dead")
	deadIDs := []volease.VolumeID{f.GenerateVolumeID("dead")}
	f.holdAll(dead, deadIDs)
	lease := f.acquire(f.a)
	reader := f.NewReadOnlyClient()
	f.waitUntil("an answer would outlast the batch", func() bool { return lease.TimeLeft() > leaseDuration*3/4 })
	f.requireError("Close", dead.Close(), nil)
	var holders []volease.Holder
	result := make(chan error, 1)
	go func() {
		var err error
		holders, err = reader.LookupBatch(f.ctx, append(deadIDs, f.id))
		result <- err
	}()
	f.waitUntil("the batch has started", func() bool { return reader.Stats().Counters.Lookups >= 2 })
	_, err := reader.Lookup(f.ctx, f.id)
	f.requireError("Lookup", err, nil)
	f.requireError("Release", lease.Release(f.ctx), nil)
	f.acquire(f.b)
	f.requireError("LookupBatch", <-result, nil)
	if holders[0].Server != "" || holders[1].Server != "b" {
		t.Errorf("LookupBatch = %v, expected unknown and b", holders)
	}
}

func TestSlowConsumerGetsEveryVolumeInEachCall(t *testing.T) {
	f := newFixture(t)
	ids := f.generateIDs(scaleCount(5000))
	f.holdAll(f.a, ids[1:])
	f.holdAll(f.b, ids[:1])
	watcher := f.watch(f.NewReadOnlyClient(), ids...)
	for call := range 3 {
		time.Sleep(leaseDuration * 3 / 4) // The consumer is slower than the renewal interval.
		if call == 1 {
			f.requireError("Close", f.b.Close(), nil)
		}
		counts := map[string]int{}
		for _, observation := range f.readObservations(watcher) {
			counts[observation.Holder.Server]++
		}
		if counts["a"] != len(ids)-1 || counts["b"]+counts[""] != 1 {
			t.Errorf("call %d has the observation counts %v, expected %d for a and 1 for b or unknown", call, counts, len(ids)-1)
		}
	}
}
