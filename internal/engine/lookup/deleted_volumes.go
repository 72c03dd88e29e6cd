package lookup

import "github.com/jinhae-cloud/volease/internal/membership/placement"

// retainedDeletionCount is the number of deletions that an acceptor remembers at least. It keeps at most twice as many.
const retainedDeletionCount = 1 << 17

// deletedVolumes holds the latest volumes that were deleted, and have had no acceptance since. The zero value is empty.
type deletedVolumes struct {
	newer, older map[placement.VolumeKey]struct{}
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
