package failover

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/acceptor"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// S4. The waiters crash so late that the acceptors cannot tell them from live ones when the record expires.
func TestTakeoverBehindCrashedWaitersIsTimely(t *testing.T) {
	for name, hasFailover := range map[string]bool{"early expiry": true, "plain expiry": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bed := testbed.New(t, 5, placement.Timing{})
			holder := bed.AddServer("plain holder")
			if hasFailover {
				holder = bed.AddServer("holder", enableFailover)
			}
			holder.Hold(volume)
			waiters := make([]*testbed.Server, acceptor.MaxWaitersPerVolume-1)
			for index := range waiters {
				waiters[index] = bed.AddServer("crashed")
				waiters[index].Acquire(volume)
			}
			bed.RunFor(time.Second)
			standby := bed.AddServer("standby").Acquire(volume)
			bed.RunFor(leaseDuration)
			holder.Stop()
			if !hasFailover {
				bed.RunFor(bed.Acceptors[0].Inspect(volume).TimeLeft - failoverTimeout)
			}
			for _, waiter := range waiters {
				waiter.Stop()
			}
			bed.RunUntilTrue("the standby holds", 2*time.Second, standby.IsHeld)
		})
	}
}
