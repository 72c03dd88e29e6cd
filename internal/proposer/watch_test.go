package proposer_test

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/sim/testbed"
)

// The lookups of many watches queue for one window, which a dead holder drains slowly.
func TestWatchReportsEveryIntervalWhileLookupsQueue(t *testing.T) {
	bed := testbed.New(t, 5, placement.Timing{})
	holder, vm := bed.AddServer("a"), bed.AddServer("vm")
	watches := make([]*testbed.Answers, 3000)
	for index := range watches {
		holder.Acquire(testbed.MakeVolume(index))
		watches[index] = vm.Watch(testbed.MakeVolume(index))
	}
	bed.RunFor(10 * time.Second)
	holder.Stop()
	for period := range 3 {
		for _, watch := range watches {
			watch.All = nil
		}
		bed.RunFor(5500 * time.Millisecond) // 1.5 renewal intervals and 1 s.
		for index, watch := range watches {
			if len(watch.All) == 0 || len(watch.All) > 3 || watch.GetLastHolder() != "" {
				t.Fatalf("period %d: watch %d has the answers %v, expected 1 to 3 that end with unknown", period, index, watch.All)
			}
		}
	}
}

func TestDeadHolderDoesNotDelayWatchesOfOtherHolders(t *testing.T) {
	bed := testbed.New(t, 5, placement.Timing{})
	dead, healthy, vm := bed.AddServer("dead"), bed.AddServer("healthy"), bed.AddServer("vm")
	for index := range 3000 {
		dead.Acquire(testbed.MakeVolume(1 + index))
		vm.Watch(testbed.MakeVolume(1 + index))
	}
	bed.RunFor(10 * time.Second)
	dead.Stop()
	bed.RunFor(5 * time.Second)
	healthy.Hold(testbed.MakeVolume(0))
	answers := vm.Watch(testbed.MakeVolume(0))
	bed.RunUntilTrue("the watch names the healthy holder", 200*time.Millisecond, func() bool { return answers.GetLastHolder() == "healthy" })
}
