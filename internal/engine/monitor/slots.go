package monitor

import (
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/timing"
)

const (
	// slotCount bounds the scans per beacon period, because each slot with an owner has one.
	slotCount   = 16
	slotSpacing = timing.BeaconPeriod / slotCount
	// rackOwnersPerSlot is the number of one monitor's owners in a rack that share a slot. A larger burst makes its last
	// beacons late wherever the owners share CPUs, which F13 takes for an overload (journal/decisions/beacon-slots.md).
	rackOwnersPerSlot = 25
)

// rack is what the owners with one rack hash share.
type rack struct {
	hash       uint64
	ownerCount int
	// nextSlotIndex is the slotIndex of the next new owner.
	nextSlotIndex int
}

// computeSlotPhase returns the time since the last slot of o, if the pod's clock has podPhase. A rack has the same slot
// at all monitors, so the timeouts of a failed rack end together, and its takeover shares datagrams.
func (o *owner) computeSlotPhase(podPhase time.Duration) time.Duration {
	stride := slotCount
	for stride > 1 && slotCount/stride*rackOwnersPerSlot < o.rack.ownerCount {
		stride /= 2
	}
	return (podPhase + time.Duration(int(o.rack.hash%slotCount)+o.slotIndex*stride)*slotSpacing) % timing.BeaconPeriod
}
