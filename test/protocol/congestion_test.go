package protocol

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// A congested member drops the renewals that would refill it. Refilling it on every tick would keep its link full.
func TestCongestedMemberIsRefilledOnlyWhenMajorityNeedsIt(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		bed := testbed.New(t, 5, placement.Timing{})
		congested := bed.Acceptors[0]
		dropped := bed.Block(testbed.MatchTo(congested), testbed.MatchKind(wire.KindPropose, wire.KindRenew))
		queued := bed.Block(testbed.MatchFrom(congested))
		runWithQueue := func(duration time.Duration) {
			const queueDelay = 190 * time.Millisecond
			for range duration / queueDelay {
				bed.RunFor(queueDelay)
				for _, packet := range queued.Packets {
					bed.Deliver(packet.Message, 0)
				}
				queued.Packets = nil
			}
		}
		server := bed.AddServer("a")
		claim := server.Acquire(testbed.MakeVolume(1))
		runWithQueue(10 * time.Second)
		countRepairs := func() uint64 {
			counters := server.GetStatus().Counters
			return counters.GroupsDissolved + counters.GroupsRefilled
		}
		before := countRepairs()
		runWithQueue(30 * time.Second)
		if count := countRepairs() - before; count > 1 {
			t.Errorf("%d groups were dissolved or refilled in 10 ticks, expected at most 1", count)
		}

		dropped.Remove()
		bed.Acceptors[1].Stop()
		bed.Acceptors[2].Stop()
		runWithQueue(30 * time.Second)
		if !claim.IsHeld() {
			t.Error("the lease was lost, although the congested member completes a majority")
		}
	})
}
