package inventory

import (
	"encoding/binary"
	"math/bits"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// volumeIndex finds the volumes of a list by their keys.
type volumeIndex struct {
	// ids has no duplicates, and volumes has one element for each.
	ids     []placement.VolumeID
	volumes []*indexedVolume
	// slots is a hash table with linear probing. It takes one cache miss per key, where a map of indexes takes about five.
	slots []indexedVolume
}

type indexedVolume struct {
	placement.VolumeRef
	isUsed bool
	state  State
	// evidence collects the members' answers.
	evidence memberSet
}

// newVolumeIndex overwrites ids.
func newVolumeIndex(m *placement.Map, ids []placement.VolumeID) (volumeIndex, error) {
	v := volumeIndex{ids[:0], make([]*indexedVolume, 0, len(ids)), make([]indexedVolume, 2*len(ids)+1)}
	for _, id := range ids {
		ref, err := m.Locate(id)
		if err != nil {
			return v, err
		}
		if slot := v.findSlot(ref.Key); !slot.isUsed {
			*slot = indexedVolume{VolumeRef: ref, isUsed: true}
			v.ids, v.volumes = append(v.ids, id), append(v.volumes, slot)
		}
	}
	return v, nil
}

// findSlot returns the slot of key, or an unused one. A key is a hash already.
func (v volumeIndex) findSlot(key placement.VolumeKey) *indexedVolume {
	index, _ := bits.Mul64(binary.BigEndian.Uint64(key[:]), uint64(len(v.slots)))
	for v.slots[index].isUsed && v.slots[index].Key != key {
		if index++; index == uint64(len(v.slots)) {
			index = 0
		}
	}
	return &v.slots[index]
}
