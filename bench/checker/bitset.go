package checker

import "slices"

// bitSet is an immutable set of non-negative indexes.
type bitSet []uint64

func newBitSet[T ~int32](indexes []T) bitSet {
	if len(indexes) == 0 {
		return nil
	}
	set := make(bitSet, slices.Max(indexes)/64+1)
	for _, index := range indexes {
		set[index/64] |= 1 << (index % 64)
	}
	return set
}

func (s bitSet) contains(index int32) bool {
	return int(index/64) < len(s) && s[index/64]&(1<<(index%64)) != 0
}
