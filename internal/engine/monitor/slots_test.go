package monitor

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
)

func TestOwnersAreSpreadEvenlyOverSlots(t *testing.T) {
	for ownerCount, expectedSlotCount := range map[int]int{1: 1, 100: 1, 102: 2, 800: 8, 3200: maxSlotCount} {
		f := newFixture(t)
		for range 2 { // The first replies are from before the registration of all owners.
			f.replies = nil
			for index := range ownerCount {
				f.sendBeacon(index, f.now, wire.CoveragePlain)
			}
			f.runFor(beaconInterval)
		}
		ownerCountByPhase := map[time.Duration]int{}
		for _, reply := range f.replies {
			ownerCountByPhase[time.Duration(reply.Counter)*time.Microsecond]++
		}
		for slotIndex := range expectedSlotCount {
			phase := timing.BeaconPeriod * time.Duration(slotIndex) / time.Duration(expectedSlotCount)
			if count, expected := ownerCountByPhase[phase], ownerCount/expectedSlotCount; count != expected {
				t.Errorf("%d of %d owners have the phase %s, expected %d", count, ownerCount, phase, expected)
			}
		}
	}
}

// The stall begins after the first slot, and ends before that of the next period.
func TestOwnStallMakesNoBeaconOfLaterSlotLate(t *testing.T) {
	const ownerCount, spacing = 8 * ownersPerSlot, timing.BeaconPeriod / 8
	f := newFixture(t)
	for index := range ownerCount {
		f.sendBeacon(index, f.now, wire.CoveragePlain)
	}
	secondSlot := f.now.Add(spacing)
	f.runFor(spacing / 2)
	f.sendBeacon(7, secondSlot, wire.CoveragePlain)
	f.now = secondSlot.Add(timing.MaxBeaconQueueDelay + spacing)
	f.runIterations()
	if counters := f.monitor.GetStatus(f.now).Counters; counters.Beacons != ownerCount+1 || counters.LateBeacons != 0 {
		t.Errorf("%d of %d beacons are late, expected 0 of %d", counters.LateBeacons, counters.Beacons, ownerCount+1)
	}
}
