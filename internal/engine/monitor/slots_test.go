package monitor

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
)

// The fixture has ten racks.
func TestRackSharesOneSlotUnlessItIsLarge(t *testing.T) {
	for _, testCase := range []struct{ rackOwnerCount, expectedSlotCount, expectedRackStride int }{{1, 1, 4}, {25, 1, 4}, {26, 2, 4}, {48, 2, 2}, {200, 8, 1}, {800, 16, 1}} {
		rackOwnerCount, expectedSlotCount := testCase.rackOwnerCount, testCase.expectedSlotCount
		f := newFixture(t)
		for range 2 { // The first replies are from before the registration of all owners.
			f.replies = nil
			for index := range 10 * rackOwnerCount {
				f.sendBeacon(index, f.now, wire.CoveragePlain)
			}
			f.runFor(beaconInterval)
		}
		for rackIndex := range 10 {
			ownerCountByPhase := map[time.Duration]int{}
			for index := rackIndex; index < len(f.replies); index += 10 {
				ownerCountByPhase[time.Duration(f.replies[index].Counter)*time.Microsecond]++
			}
			for slotIndex := range expectedSlotCount {
				phase := time.Duration(rackIndex-rackIndex%testCase.expectedRackStride+slotIndex*maxSlotCount/expectedSlotCount) * slotSpacing % timing.BeaconPeriod
				if count, expected := ownerCountByPhase[phase], rackOwnerCount/expectedSlotCount; count != expected {
					t.Errorf("%d of %d owners in rack %d have the phase %s, expected %d", count, rackOwnerCount, rackIndex, phase, expected)
				}
			}
		}
	}
}

// The stall begins after the first slot, and ends before that of the next period.
func TestOwnStallMakesNoBeaconOfLaterSlotLate(t *testing.T) {
	const ownerCount = 800
	f := newFixture(t)
	for index := range ownerCount {
		f.sendBeacon(index, f.now, wire.CoveragePlain)
	}
	secondSlot := f.now.Add(slotSpacing)
	f.runFor(slotSpacing / 2)
	f.sendBeacon(7, secondSlot, wire.CoveragePlain)
	f.now = secondSlot.Add(timing.MaxBeaconQueueDelay + slotSpacing)
	f.runIterations()
	if counters := f.monitor.GetStatus(f.now).Counters; counters.Beacons != ownerCount+1 || counters.LateBeacons != 0 {
		t.Errorf("%d of %d beacons are late, expected 0 of %d", counters.LateBeacons, counters.Beacons, ownerCount+1)
	}
}
