package lookup

import "github.com/jinhae-cloud/volease/internal/membership/placement"

// retainedDeletionCount is the number of deletions that an acceptor remembers at least. It keeps at most twice as many.
const retainedDeletionCount = 1 << 17

// deletedVolumes holds the latest volumes that were deleted, and have had no acceptance since. The zero value is empty.
type deletedVolumes struct {
	newer, older map[placement.VolumeKey]struct{}
	clusterMap   *placement.Map
}

func (d *deletedVolumes) add(key placement.VolumeKey) {
	if d.newer == nil || len(d.newer) >= retainedDeletionCount {
		d.newer, d.older = map[placement.VolumeKey]struct{}{}, d.newer
	}
	d.newer[key] = struct{}{}
}

func (d *deletedVolumes) remove(key placement.VolumeKey) {
	delete(d.newer, key)
	delete(d.older, key)
}

func (d *deletedVolumes) contains(key placement.VolumeKey) bool {
	_, isNewer := d.newer[key]
	_, isOlder := d.older[key]
	return isNewer || isOlder
}

// adoptMap removes the volumes that can have a term under next of which the acceptor id learns nothing. A majority with a
// mark intersects each later quorum only while its acceptors stay members, and the cell does not shrink.
func (d *deletedVolumes) adoptMap(id placement.MemberID, next *placement.Map) {
	previous := d.clusterMap
	if d.clusterMap = next; previous == nil || d.newer == nil {
		return
	}
	for index, before := range previous.Cells {
		after := &next.Cells[index]
		if after.Epoch == before.Epoch || !before.HasMember(id) || previous.IsTransit(placement.CellID(index)) {
			continue
		}
		// A key does not tell its cell, so all marks go.
		if isConsecutive := after.Epoch == previous.Version+1 || after.PreviousEpoch == before.Epoch; !isConsecutive || !after.HasMember(id) || len(after.Members) < len(before.Members) {
			d.newer, d.older = nil, nil
			return
		}
	}
	// Only moving volumes are in transit cells.
	for _, volumes := range [][]placement.ForwardedVolume{previous.Forwarding.Volumes, next.Forwarding.Volumes} {
		for _, volume := range volumes {
			if volume.IsMoving() {
				d.remove(volume.Key)
			}
		}
	}
}
