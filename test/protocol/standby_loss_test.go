package protocol

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// countFailedConfirmations calls ConfirmStandby callCount times, with one standby and 8% loss. If bulkCount is
// positive, that many other volumes change their holder every 800 ms, so that all nodes take part in a mass change.
func countFailedConfirmations(t *testing.T, callCount, bulkCount int) (failureCount int) {
	t.Helper()
	const checkedCount, callsPerHandover, callInterval = 64, 20, 40 * time.Millisecond
	bed := testbed.New(t, 5, placement.Timing{LeaseDuration: 4 * time.Second})
	servers := []*testbed.Server{bed.AddServer("a"), bed.AddServer("b")}
	var checked, bulk []*testbed.Claim
	for index := range checkedCount {
		checked = append(checked, servers[0].Hold(testbed.MakeVolume(index)))
		servers[1].Acquire(testbed.MakeVolume(index))
	}
	for index := range 2 * bulkCount {
		bulk = append(bulk, servers[index%2].Acquire(testbed.MakeVolume(checkedCount+index/2)))
	}
	bed.RunFor(leaseDuration)
	random := rand.New(rand.NewPCG(uint64(bed.Now()), uint64(servers[0].Owner[0]))) //nolint:gosec // Runs must be reproducible.
	bed.Block(func(testbed.Packet) bool { return random.IntN(100) < 8 })
	for call := range callCount {
		for index, claim := range bulk {
			if call%callsPerHandover == 0 && claim.IsHeld() {
				claim.Release()
				bulk[index] = servers[index%2].Acquire(claim.Volume)
			}
		}
		servers[0].Submit(func(now clock.Instant) {
			servers[0].Engine.ConfirmStandby(now, &checked[call%checkedCount].Claim, "", func(_ clock.Instant, err error) {
				if err != nil {
					failureCount++
				}
			})
		})
		bed.RunFor(callInterval)
	}
	bed.RunFor(grantTimeout)
	return failureCount
}

func TestStandbyConfirmsDespiteLoss(t *testing.T) {
	const callCount, maxFailureCount = 30_000, 1
	for _, bulkCount := range []int{0, 40} {
		t.Run(fmt.Sprint("bulkCount=", bulkCount), func(t *testing.T) {
			t.Parallel()
			if failureCount := countFailedConfirmations(t, callCount, bulkCount); failureCount > maxFailureCount {
				t.Errorf("%d of %d calls of ConfirmStandby failed, expected at most %d", failureCount, callCount, maxFailureCount)
			}
		})
	}
}
