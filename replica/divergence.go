package replica

import (
	"sync"

	"github.com/jinhae-cloud/volease"
)

// BlockSize is the unit in which a Copy records what it has served alone.
const BlockSize = 4096

// Extent is a range of the volume, in bytes.
type Extent struct{ Offset, Size int64 }

// getBlockRange returns the index of the first block that e touches, and the index after the last.
func (e Extent) getBlockRange() (start, end int64) {
	return e.Offset / BlockSize, (e.Offset + e.Size + BlockSize - 1) / BlockSize
}

// blockSet has one bit for each block, in words of 64.
type blockSet map[int64]uint64

// addExtent does nothing if s is nil.
func (s blockSet) addExtent(extent Extent) {
	for block, end := extent.getBlockRange(); s != nil && block < end; block++ {
		s[block/64] |= 1 << (block % 64)
	}
}

func (s blockSet) overlapsExtent(extent Extent) bool {
	for block, end := extent.getBlockRange(); block < end; block++ {
		if s[block/64]&(1<<(block%64)) != 0 {
			return true
		}
	}
	return false
}

// divergence records the blocks that this process has read or written alone since its copy had the generation base. Another
// copy with base has every acknowledged write of the other blocks, and no read has returned later data from them.
// So has one with a later generation, because a copy stores a generation only while its data is current.
type divergence struct {
	mutex  sync.Mutex
	base   volease.Generation
	bitmap blockSet
	// previousBase and previousBitmap are the same record for an earlier generation, and also have the blocks served with a
	// mirror. previousBitmap is nil once the other copy is known to have stored base.
	previousBase   volease.Generation
	previousBitmap blockSet
}

// resetBase begins the record for a copy that has served nothing since it stored the state stored.
func (d *divergence) resetBase(stored state) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.base, d.bitmap, d.previousBitmap = stored.Generation, blockSet{}, nil
	if stored.Advance.IsPending {
		d.previousBase, d.previousBitmap = stored.Advance.Previous, blockSet{}
	}
}

// proposeBase begins the record for a base that the other copy has yet to store, and keeps the oldest one until confirmBase.
func (d *divergence) proposeBase(base volease.Generation) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.previousBitmap == nil {
		d.previousBase, d.previousBitmap = d.base, d.bitmap
	}
	d.base, d.bitmap = base, blockSet{}
}

func (d *divergence) confirmBase() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.previousBitmap = nil
}

// advanceBase keeps the recorded blocks, which a concurrent write may have added after the other copy stored base.
func (d *divergence) advanceBase(base volease.Generation) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.base, d.previousBitmap = base, nil
}

func (d *divergence) addExtent(extent Extent) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.bitmap.addExtent(extent)
	d.previousBitmap.addExtent(extent)
}

// addMirroredExtent is needed because a duplicate of the other copy from before the session also has previousBase.
func (d *divergence) addMirroredExtent(extent Extent) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.previousBitmap.addExtent(extent)
}

func (d *divergence) getBase() volease.Generation {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.base
}

// getOldestBase returns the oldest generation whose data of extent is known to be current. If hasDiverged is set, there is none.
func (d *divergence) getOldestBase(extent Extent) (base volease.Generation, hasDiverged bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.previousBitmap != nil && !d.previousBitmap.overlapsExtent(extent) {
		return d.previousBase, false
	}
	return d.base, d.bitmap.overlapsExtent(extent)
}
