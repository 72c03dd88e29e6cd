package monitor

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// A slot's beacons share one wake-up of the monitor. But a large burst makes its last beacons late wherever the owners
// share CPUs, which F13 takes for an overload (journal/decisions/beacon-slots.md).
const (
	// maxSlotCount bounds the scans per beacon period, because each slot with an owner has one.
	maxSlotCount = 16
	slotSpacing  = timing.BeaconPeriod / maxSlotCount
	// minSlotCount divides the burst of a pod, whose monitors share their slots.
	minSlotCount = 4
	// ownersPerSlot and rackOwnersPerSlot are how many of a monitor's owners, and of those in one rack, share a slot.
	ownersPerSlot, rackOwnersPerSlot = 100, 25
)

// rack is what the owners with one rack hash share.
type rack struct {
	hash       uint64
	ownerCount int
	// nextSlotIndex is the slotIndex of the next new owner.
	nextSlotIndex int
}

// computeSlotStride returns the distance between the slots that ownerCount owners need. Their number is a power of two,
// so that their spacing divides the beacon period.
func computeSlotStride(ownerCount, countPerSlot int) int {
	stride := maxSlotCount
	for stride > 1 && maxSlotCount/stride*countPerSlot < ownerCount {
		stride /= 2
	}
	return stride
}

// computeSlotPhase returns the time from the last slot of o until now. A rack has the same slot at all monitors of its
// pod, so the timeouts of a failed rack end together, and its takeover shares datagrams.
func (m *Monitor) computeSlotPhase(now clock.Instant, o *owner) time.Duration {
	rackStride := computeSlotStride(max(len(m.owners), minSlotCount*ownersPerSlot), ownersPerSlot)
	slot := int(o.rack.hash%maxSlotCount)/rackStride*rackStride + o.slotIndex*computeSlotStride(o.rack.ownerCount, rackOwnersPerSlot)
	return (m.podClock.getPhase(now) + time.Duration(slot)*slotSpacing) % timing.BeaconPeriod
}

// findNextSlot returns when the next beacon of o arrives. A scan shares its wake-up, and shows if it has waited for this node.
func (m *Monitor) findNextSlot(now clock.Instant, o *owner) clock.Instant {
	return now.Add(timing.BeaconPeriod - m.computeSlotPhase(now, o))
}
