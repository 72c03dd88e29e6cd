package replica

import (
	"iter"
	"slices"
	"sync"
)

const (
	// checkpointsPerCopy is 2 because a copy may have missed the newest checkpoint that names it.
	checkpointsPerCopy = 2
	maxCheckpointCount = checkpointsPerCopy * (MaxPeerCount + 1)
)

// checkpoint is a point at which the copies in Copies had equal data. Two copies that store the same checkpoint have
// equal data outside the regions that either has marked since, because each marks a region durably before it changes it.
type checkpoint struct {
	ID     string   `json:"id"`
	Copies []CopyID `json:"copies"`
	// Position is that of the last write that all of Copies had finished.
	Position position `json:"position"`
	// Number is this copy's writeCounter.CheckpointCount after it has applied the checkpoint.
	Number uint64 `json:"number,omitzero"`
	// Changed has the regions that this copy has marked between Position and its next checkpoint.
	Changed bitmap `json:"changed,omitzero"`
}

// checkpointList is a copy's write-intent bitmap, in one segment per checkpoint, oldest first. It is immutable.
type checkpointList []checkpoint

func (l checkpointList) markRegions(regions bitmap) checkpointList {
	if len(l) == 0 || regions.IsFull {
		return nil
	}
	l = slices.Clone(l)
	l[len(l)-1].Changed = l[len(l)-1].Changed.addBitmap(regions)
	return l
}

// addCheckpoint keeps the newest checkpoints of each copy, and so also those of a copy that is absent.
func (l checkpointList) addCheckpoint(added checkpoint) checkpointList {
	counts := map[CopyID]int{}
	l = append(slices.Clip(l), added).filterCheckpoints(func(c checkpoint) (isNeeded bool) {
		for _, id := range c.Copies {
			counts[id]++
			isNeeded = isNeeded || counts[id] <= checkpointsPerCopy
		}
		return isNeeded
	})
	return l[max(0, len(l)-maxCheckpointCount):]
}

// filterCheckpoints calls isKept from the newest to the oldest. The marks of a removed checkpoint pass to the preceding one.
func (l checkpointList) filterCheckpoints(isKept func(checkpoint) bool) (kept checkpointList) {
	var changed bitmap
	for _, c := range slices.Backward(l) {
		if changed = c.Changed.addBitmap(changed); isKept(c) {
			c.Changed, changed = changed, bitmap{}
			kept = append(kept, c)
		}
	}
	slices.Reverse(kept)
	return kept
}

// findDifferences returns the regions in which the copies that store l and other may differ.
func (l checkpointList) findDifferences(other checkpointList) (differences bitmap) {
	for index, own := range slices.Backward(l) {
		if otherIndex := slices.IndexFunc(other, func(c checkpoint) bool { return c.ID == own.ID }); otherIndex >= 0 {
			for _, c := range slices.Concat(l[index:], other[otherIndex:]) {
				differences = differences.addBitmap(c.Changed)
			}
			return differences
		}
	}
	return bitmap{IsFull: true}
}

// recentWrites has the regions of the writes since the last checkpoint. It lets a write to a marked region skip the
// disk, and tells a checkpoint which marks to keep. The zero value is empty.
type recentWrites struct {
	mutex sync.Mutex
	// regions has each write at its own Extent.getMinScale, because no bitmap with that write has smaller regions.
	// That bounds the entries of a write, and of each scale, by the bits of a bitmap.
	regions map[regionKey]recentRegion
	// union has all of regions.
	union bitmap
}

type regionKey struct{ scale, index uint32 }

func (k regionKey) getExtent() Extent {
	regionSize := int64(1) << (minRegionShift + k.scale)
	return Extent{Offset: int64(k.index) * regionSize, Size: regionSize}
}

func iterateRegions(extent Extent) iter.Seq[regionKey] {
	return func(yield func(regionKey) bool) {
		scale := extent.getMinScale()
		index, last := extent.getIndexRange(minRegionShift + scale)
		for index <= last && yield(regionKey{scale: uint32(scale), index: uint32(index)}) {
			index++
		}
	}
}

type recentRegion struct {
	lastWrite position
	isMarked  bool
}

// addWrite reports whether all regions of w are marked durably.
func (r *recentWrites) addWrite(w mirroredWrite) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.regions == nil {
		r.regions = map[regionKey]recentRegion{}
	}
	isMarked := true
	for key := range iterateRegions(w.Extent) {
		region := r.regions[key]
		region.lastWrite.raiseTo(w.Position)
		r.regions[key], isMarked = region, isMarked && region.isMarked
	}
	if !isMarked {
		r.union = r.union.addExtents(w.Extent)
	}
	return isMarked
}

// confirmMarks records that the newest stored checkpoint has the regions of extent, whose write is in progress.
func (r *recentWrites) confirmMarks(extent Extent) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for key := range iterateRegions(extent) {
		if region, isRecent := r.regions[key]; isRecent {
			r.regions[key] = recentRegion{lastWrite: region.lastWrite, isMarked: true}
		}
	}
}

// removeWrites forgets the regions without a write after finished.
func (r *recentWrites) removeWrites(finished position) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var extents []Extent
	for key, region := range r.regions {
		if finished.isBefore(region.lastWrite) {
			extents = append(extents, key.getExtent())
		} else {
			delete(r.regions, key)
		}
	}
	r.union = bitmap{}.addExtents(extents...)
}

func (r *recentWrites) getBitmap() bitmap {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.union
}

// markIntent returns once the regions of w are marked durably. Concurrent writes share one update of the state.
func (c *Copy) markIntent(w mirroredWrite) error {
	if c.recentWrites.addWrite(w) {
		return nil
	}
	err := c.state.change(func(s *state) { s.Checkpoints = s.Checkpoints.markRegions(c.recentWrites.getBitmap()) })
	if err == nil {
		c.recentWrites.confirmMarks(w.Extent)
	}
	return err
}

// applyCheckpoint adds a checkpoint to s, as the only change of an update. A power loss before the next update
// has the effect of a checkpoint that has not arrived: the copy keeps its earlier marks.
func (c *Copy) applyCheckpoint(s *state, added checkpoint) {
	c.state.deferSync()
	added.Number = c.counter.getValue().CheckpointCount + 1
	_ = c.counter.raiseTo(writeCounter{CheckpointCount: added.Number}) // After a failure, the next load discards the checkpoint.
	c.counter.writeBack()
	c.recentWrites.removeWrites(added.Position)
	added.Changed = c.recentWrites.getBitmap()
	s.Checkpoints, s.IsRebuilding, s.IsRolledBack = s.Checkpoints.addCheckpoint(added), false, false
}
