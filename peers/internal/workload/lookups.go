package workload

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jinhae-cloud/volease/peers/internal/ledger"
)

const (
	// LookupsInFlight is the concurrency of the throughput measurement.
	LookupsInFlight = 1024
	// latencyLookupsPerSecond is one lookup per second from each VM of the reference fleet.
	latencyLookupsPerSecond = 60_000
	hotLookupsPerSecond     = 200_000
	// MaxPendingLookups bounds the lookups that any phase has outstanding.
	MaxPendingLookups = 1 << 16
	// scatterPrime spreads the popular ranks over the volumes, and so over the servers.
	scatterPrime = 2654435761
)

// lookupCounts classifies the answers for volumes whose holder does not change.
type lookupCounts struct{ named, unknown atomic.Int64 }

// lookUpAndCheck fails the run if the answer names a server that is not the holder.
func (r *Run) lookUpAndCheck(volume int, counts *lookupCounts, done func()) {
	r.failover.Lookup(volume, func(server int) {
		defer done()
		if server == ledger.NoServer {
			counts.unknown.Add(1)
			return
		}
		counts.named.Add(1)
		if holder, _ := r.Ledger.GetHolder(volume); server != holder {
			r.Fail(fmt.Errorf("a lookup of volume %d named server %d, but the holder is %d", volume, server, holder))
		}
	})
}

// drawVolume draws from a Zipf distribution with exponent 1 over all held volumes.
func (r *Run) drawVolume() int {
	count := r.CountHeldVolumes()
	rank := uint64(math.Pow(float64(count+1), rand.Float64()))
	return int(rank * scatterPrime % uint64(count))
}

// measureLookups measures the cost of lookups in a closed loop, and then their latency at
// a fixed rate. Both include the renewals of all leases.
func (r *Run) measureLookups(ctx context.Context) error {
	var counts lookupCounts
	used, err := r.measureUsage(func() error {
		slots := make(chan struct{}, LookupsInFlight)
		freeSlot := func() { <-slots }
		for end := ledger.Now() + r.Duration; ledger.Now() < end; {
			slots <- struct{}{}
			r.lookUpAndCheck(r.drawVolume(), &counts, freeSlot)
		}
		for range LookupsInFlight {
			slots <- struct{}{}
		}
		return context.Cause(ctx)
	})
	if err != nil {
		return err
	}
	r.Report("lookup_peak_per_s", float64(counts.named.Load())/used.elapsed.Seconds())
	r.Report("lookup_per_core_s", float64(counts.named.Load())/used.getCoreSeconds())
	return r.measureOpenLoop("lookup", latencyLookupsPerSecond, r.Duration/2, r.drawVolume)
}

// measureHotVolume looks one volume up at a high rate, and watches its holder's time left.
func (r *Run) measureHotVolume(ctx context.Context) error {
	const volume = 0
	_, term := r.Ledger.GetHolder(volume)
	minimumLeft, callCount := r.LeaseDuration, 0
	err := r.measureOpenLoop("hot", hotLookupsPerSecond, r.Duration, func() int {
		if callCount++; callCount%200 == 0 {
			minimumLeft = min(minimumLeft, term.GetDeadline()-ledger.Now())
		}
		return volume
	})
	r.Report("hot_min_lease_left_ms", toMilliseconds(minimumLeft))
	if err != nil {
		return err
	}
	return context.Cause(ctx)
}

// measureOpenLoop starts the lookups that are due every millisecond, whether or not earlier
// ones have returned, up to MaxPendingLookups. It reports the rate that was answered.
func (r *Run) measureOpenLoop(name string, perSecond int, duration time.Duration, drawVolume func() int) error {
	var counts lookupCounts
	latencies := make([]time.Duration, int(float64(perSecond)*duration.Seconds()))
	used, err := r.measureUsage(func() error {
		var pending sync.WaitGroup
		slots := make(chan struct{}, MaxPendingLookups)
		start, dueCount := ledger.Now(), 0
		for index := range latencies {
			for index >= dueCount {
				time.Sleep(time.Millisecond)
				dueCount = int(float64(perSecond) * (ledger.Now() - start).Seconds())
			}
			calledAt := ledger.Now()
			slots <- struct{}{}
			pending.Add(1)
			r.lookUpAndCheck(drawVolume(), &counts, func() {
				latencies[index] = ledger.Now() - calledAt
				<-slots
				pending.Done()
			})
		}
		pending.Wait()
		return nil
	})
	if err != nil {
		return err
	}
	r.Report(name+"_answered_per_s", float64(counts.named.Load())/used.elapsed.Seconds())
	r.Report(name+"_unknown", float64(counts.unknown.Load()))
	r.Report(name+"_cores", used.getCoreSeconds()/used.elapsed.Seconds())
	r.reportPercentiles(name, latencies)
	return nil
}
