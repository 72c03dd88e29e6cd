package replica

import (
	"encoding/json"
	"fmt"
	"math"
	"math/bits"
	"slices"
)

const (
	// A bit stands for a region of 1 MiB. The regions double whenever a bitmap would exceed maxBitmapSize bytes.
	minRegionShift = 20
	maxBitmapSize  = 2048
	maxBitmapScale = 28
	maxVolumeSize  = 8 * maxBitmapSize << (minRegionShift + maxBitmapScale)
	maxExtentSize  = 1 << 40
)

// Extent is a range of the volume, in bytes.
type Extent struct{ Offset, Size int64 }

func (e Extent) validate() error {
	if e.Offset < 0 || e.Size < 0 || e.Size > maxExtentSize || e.Offset >= maxVolumeSize-e.Size {
		return fmt.Errorf("replica: the extent with offset %d and size %d is negative, exceeds 1 TiB or ends beyond 4 EiB", e.Offset, e.Size)
	}
	return nil
}

// getIndexRange returns the first and the last unit of 1<<shift bytes that e touches. An empty extent touches one.
func (e Extent) getIndexRange(shift uint8) (first, last int64) {
	return e.Offset >> shift, (e.Offset + max(e.Size, 1) - 1) >> shift
}

// getMinScale returns the lowest scale of a bitmap that has e.
func (e Extent) getMinScale() uint8 {
	_, last := e.getIndexRange(minRegionShift)
	return uint8(bits.Len64(uint64(last / (8 * maxBitmapSize))))
}

// bitmap is an immutable set of regions. The zero value is empty.
type bitmap struct {
	// IsFull stands for the whole volume, whose size this package does not know.
	IsFull bool `json:"is_full,omitzero"`
	// Scale is the number of times that the regions have doubled.
	Scale uint8  `json:"scale,omitzero"`
	Bits  []byte `json:"bits,omitzero"`
}

// UnmarshalJSON enforces the limits that keep offsets from overflowing.
func (b *bitmap) UnmarshalJSON(data []byte) error {
	type plainBitmap bitmap
	if err := json.Unmarshal(data, (*plainBitmap)(b)); err != nil {
		return err
	}
	if b.Scale > maxBitmapScale || len(b.Bits) > maxBitmapSize {
		return fmt.Errorf("a bitmap has scale %d and %d bytes; the limits are %d and %d", b.Scale, len(b.Bits), maxBitmapScale, maxBitmapSize)
	}
	return nil
}

func (b bitmap) isEmpty() bool { return !b.IsFull && len(b.Bits) == 0 }

func (b bitmap) addExtents(extents ...Extent) bitmap {
	if b.IsFull {
		return b
	}
	scale := b.Scale
	for _, extent := range extents {
		scale = max(scale, extent.getMinScale())
	}
	if scale > b.Scale {
		b = bitmap{Scale: scale}.addExtents(b.listExtents()...)
	}
	b.Bits = slices.Clone(b.Bits)
	for _, extent := range extents {
		first, last := extent.getIndexRange(minRegionShift + b.Scale)
		b.Bits = append(b.Bits, make([]byte, max(0, int(last/8)+1-len(b.Bits)))...)
		for index := first; index <= last; index++ {
			b.Bits[index/8] |= 1 << (index % 8)
		}
	}
	return b
}

func (b bitmap) addBitmap(other bitmap) bitmap {
	if other.IsFull {
		return other
	}
	if b.IsFull || b.Scale != other.Scale {
		return b.addExtents(other.listExtents()...)
	}
	b.Bits = append(slices.Clone(b.Bits), make([]byte, max(0, len(other.Bits)-len(b.Bits)))...)
	for index, value := range other.Bits {
		b.Bits[index] |= value
	}
	return b
}

func (b bitmap) hasRegion(index int64) bool {
	return index/8 < int64(len(b.Bits)) && b.Bits[index/8]&(1<<(index%8)) != 0
}

func (b bitmap) overlapsExtent(extent Extent) bool {
	first, last := extent.getIndexRange(minRegionShift + b.Scale)
	for index := first; index <= min(last, 8*int64(len(b.Bits))); index++ {
		if b.hasRegion(index) {
			return true
		}
	}
	return b.IsFull
}

// listExtents returns the regions in ascending order, with adjacent ones merged.
func (b bitmap) listExtents() []Extent {
	if b.IsFull {
		return []Extent{{Size: math.MaxInt64}}
	}
	var extents []Extent
	regionSize := int64(1) << (minRegionShift + b.Scale)
	for index := range 8 * int64(len(b.Bits)) {
		switch {
		case !b.hasRegion(index):
		case index > 0 && b.hasRegion(index-1):
			extents[len(extents)-1].Size += regionSize
		default:
			extents = append(extents, Extent{Offset: index * regionSize, Size: regionSize})
		}
	}
	return extents
}
