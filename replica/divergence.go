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

// divergence records the blocks that this process has read or written alone since its copy had the generation base. Another
// copy with base has every acknowledged write of the other blocks, and no read has returned later data from them.
// So has one with a later generation, because a copy stores a generation only while its data is current.
type divergence struct {
	mutex sync.Mutex
	base  volease.Generation
	// bitmap has one bit for each block, in words of 64.
	bitmap map[int64]uint64
}

func (d *divergence) resetBase(base volease.Generation) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.base, d.bitmap = base, map[int64]uint64{}
}

// advanceBase keeps the recorded blocks, which a concurrent write may have added after the other copy stored base.
func (d *divergence) advanceBase(base volease.Generation) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.base = base
}

func (d *divergence) addExtent(extent Extent) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for block, end := extent.getBlockRange(); block < end; block++ {
		d.bitmap[block/64] |= 1 << (block % 64)
	}
}

// getBase also reports whether a block of extent has been recorded.
func (d *divergence) getBase(extent Extent) (base volease.Generation, hasDiverged bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for block, end := extent.getBlockRange(); block < end; block++ {
		if d.bitmap[block/64]&(1<<(block%64)) != 0 {
			return d.base, true
		}
	}
	return d.base, false
}
