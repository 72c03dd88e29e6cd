package monitor

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

const (
	// ownersPerSlot is the number of beacons that share one wake-up of the monitor. A larger burst makes its last
	// beacons late wherever the owners share CPUs, which F13 takes for an overload (journal/decisions/beacon-slots.md).
	ownersPerSlot = 100
	// maxSlotCount bounds the scans per beacon period, because each slot has one.
	maxSlotCount = 16
)

// slotSchedule divides the beacon period into evenly spaced slots. Each owner's beacons arrive in one of them.
type slotSchedule struct{ spacing time.Duration }

// computeSlotSchedule uses a power of two of slots, so that their spacing divides the beacon period.
func computeSlotSchedule(ownerCount int) slotSchedule {
	slotCount := 1
	for slotCount < maxSlotCount && slotCount*ownersPerSlot < ownerCount {
		slotCount *= 2
	}
	return slotSchedule{timing.BeaconPeriod / time.Duration(slotCount)}
}

// computePhase returns the time from the last slot of o until now.
func (s slotSchedule) computePhase(now clock.Instant, o *owner) time.Duration {
	return time.Duration(now.Add(time.Duration(o.slotIndex)*s.spacing)) % timing.BeaconPeriod
}

// findNextSlot returns when the next beacons arrive. A scan shares their wake-up, and shows if they have waited for this node.
func (s slotSchedule) findNextSlot(now clock.Instant) clock.Instant {
	return now.Add(s.spacing - time.Duration(now)%s.spacing)
}
