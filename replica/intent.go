package replica

import (
	"maps"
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
	mutex   sync.Mutex
	regions map[int64]recentRegion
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
		r.regions = map[int64]recentRegion{}
	}
	isMarked := true
	for index, last := w.Extent.getIndexRange(minRegionShift); index <= last; index++ {
		region := r.regions[index]
		region.lastWrite.raiseTo(w.Position)
		r.regions[index], isMarked = region, isMarked && region.isMarked
	}
	return isMarked
}

// confirmMarks records that the newest stored checkpoint has the regions of extent, whose write is in progress.
func (r *recentWrites) confirmMarks(extent Extent) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, last := extent.getIndexRange(minRegionShift); index <= last; index++ {
		if region, isRecent := r.regions[index]; isRecent {
			r.regions[index] = recentRegion{lastWrite: region.lastWrite, isMarked: true}
		}
	}
}

// removeWrites forgets the regions without a write after finished.
func (r *recentWrites) removeWrites(finished position) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.regions, func(_ int64, region recentRegion) bool { return !finished.isBefore(region.lastWrite) })
}

func (r *recentWrites) buildBitmap() bitmap {
	r.mutex.Lock()
	extents := make([]Extent, 0, len(r.regions))
	for index := range r.regions {
		extents = append(extents, Extent{Offset: index << minRegionShift})
	}
	r.mutex.Unlock()
	return bitmap{}.addExtents(extents...)
}

// markIntent returns once the regions of w are marked durably. Concurrent writes share one update of the state.
func (c *Copy) markIntent(w mirroredWrite) error {
	if c.recentWrites.addWrite(w) {
		return nil
	}
	err := c.state.change(func(s *state) { s.Checkpoints = s.Checkpoints.markRegions(c.recentWrites.buildBitmap()) })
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
	added.Changed = c.recentWrites.buildBitmap()
	s.Checkpoints, s.IsRebuilding, s.IsRolledBack = s.Checkpoints.addCheckpoint(added), false, false
}
