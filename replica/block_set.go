package replica

import "math"

// blockLevelCount is the number of levels of a blockSet. One word of the highest level covers 4 TiB, which exceeds maxExtentSize.
const blockLevelCount = 5

// blockSet is a set of blocks of BlockSize, in words of 64 bits. A bit of level 0 stands for one block, and a bit of a higher
// level for a whole word of the level below. An extent therefore changes at most two words per level.
type blockSet map[int64]uint64

func getWordKey(level, word int64) int64 { return word*blockLevelCount + level }

// getWordMask returns the part of the bits from first to last that is in word.
func getWordMask(word, first, last int64) uint64 {
	const allBits = uint64(math.MaxUint64)
	return allBits << max(first-64*word, 0) & (allBits >> max(64*word+63-last, 0))
}

func (s blockSet) addExtent(extent Extent) {
	first, last := extent.getIndexRange(blockShift)
	for level := int64(0); first <= last; level++ {
		for _, word := range [...]int64{first / 64, last / 64} {
			s[getWordKey(level, word)] |= getWordMask(word, first, last)
		}
		first, last = first/64+1, last/64-1
	}
}

func (s blockSet) overlapsExtent(extent Extent) bool {
	first, last := extent.getIndexRange(blockShift)
	for level := range int64(blockLevelCount) {
		for word := first / 64; word <= last/64; word++ {
			if s[getWordKey(level, word)]&getWordMask(word, first, last) != 0 {
				return true
			}
		}
		first, last = first/64, last/64
	}
	return false
}
