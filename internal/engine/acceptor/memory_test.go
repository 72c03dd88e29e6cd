package acceptor_test

import (
	"runtime"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

func measureHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// Every second a new owner creates volumes, groups them and gains a standby for each. It releases half
// of them and leaves the others to expire. The standby ends its session every second.
func TestMemoryIsFlatUnderChurn(t *testing.T) {
	const volumesPerSecond, secondsPerPeriod = 500, 80
	bed := testbed.New(t, 3, placement.Timing{})
	acceptor := bed.Acceptors[0]
	epoch := bed.Map.Cells[0].Epoch
	standby := bed.AddPeer("standby")
	volumeCount := 0
	runPeriod := func() int64 {
		for range secondsPerPeriod {
			var requests, waits []wire.Entry
			for range volumesPerSecond {
				volumeCount++
				entry := wire.Entry{Kind: wire.KindRenew, Key: testbed.MakeVolume(volumeCount).Key, Counter: 1, Epoch: epoch, Duration: time.Second, Group: 1}
				requests = append(requests, entry)
				if entry.Kind = wire.KindRelease; volumeCount%2 == 0 {
					requests = append(requests, entry)
				}
				entry.Kind = wire.KindPrepare
				entry.Counter = 2
				waits = append(waits, entry)
			}
			owner := bed.AddPeer("owner")
			owner.Exchange(acceptor.Address(), owner.OpenSession(acceptor), requests...)
			owner.Stop()
			ending := standby.OpenSession(acceptor)
			ending.EndsSession = true
			standby.Exchange(acceptor.Address(), ending, wire.Entry{Kind: wire.KindHeartbeat})
			standby.Exchange(acceptor.Address(), standby.OpenSession(acceptor), waits...)
			standby.Pushes = nil
			bed.RunFor(time.Second)
		}
		return measureHeap()
	}
	idle := measureHeap()
	runPeriod()
	steady := runPeriod() - idle
	runPeriod()
	runPeriod()
	final := runPeriod() - idle
	if records := acceptor.GetStatus().RecordCount; records < volumesPerSecond || final > steady+steady/4 {
		t.Errorf("the heap grew from %d to %d bytes, with %d records", steady, final, records)
	}
	standby.Stop()
	bed.RunFor(time.Minute)
	if status, remaining := acceptor.GetStatus(), measureHeap()-idle; status.RecordCount+status.OwnerCount > 0 || remaining > steady/4 {
		t.Errorf("%d of %d bytes, %d records and %d owners remain after the churn", remaining, steady, status.RecordCount, status.OwnerCount)
	}
	runtime.KeepAlive(bed)
}
