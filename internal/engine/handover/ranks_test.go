package handover_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/handover"
)

// The handovers of a batch share their datagrams, so only many drains show the share that a higher rank wins.
func TestDrainsUnderLossFollowRanks(t *testing.T) {
	const drainCount, volumeCount, lossShare, maxInversionShare = 200, 130, 0.08, 0.05
	successorCounts := map[string]int{}
	for seed := range uint64(drainCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			f := newFixture(t)
			volumes := f.holdVolumes(volumeCount)
			for _, held := range volumes {
				f.c.Acquire(held, optIn(2))
			}
			f.RunFor(settleTime)
			random := rand.New(rand.NewPCG(seed, 0))
			f.Block(func(packet testbed.Packet) bool {
				if random.Float64() >= lossShare {
					f.Deliver(packet.Message, time.Duration(1+random.Int64N(int64(time.Millisecond))))
				}
				return true
			})
			for _, result := range f.startJob(f.a, handover.NewDrain(volumes, 0))() {
				successorCounts[result.Successor]++
			}
		})
	}
	const contestCount = drainCount * volumeCount
	t.Logf("successors of %d contests: %v", contestCount, successorCounts)
	if share := 1 - float64(successorCounts["b"])/contestCount; share > maxInversionShare {
		t.Errorf("the first standby lost a share of %.3f, expected at most %.2f", share, maxInversionShare)
	}
}
