package acceptor

import (
	"encoding/binary"
	"math/bits"

	"github.com/jinhae-cloud/volease/internal/support/pages"
)

const (
	// An index is rebuilt with resizedLoadPercent when its load reaches maxLoadPercent, or a sweep has freed slots.
	resizedLoadPercent = 50
	maxLoadPercent     = 88
	bucketSize         = 16
	// A rebuild adds firstRebuildStep slots at once, which finishes it in all but large tables. Each insertion then adds
	// insertionRebuildStep, so that it ends long before the next is due.
	firstRebuildStep     = 8192
	insertionRebuildStep = 16
)

// bucket is one cache line of a shard's index. It is filled from position 0.
type bucket struct {
	// tags has a non-zero byte of each key's hash, and 0 at the empty positions.
	tags        [bucketSize]byte
	slotIndexes [bucketSize][3]byte
}

// matchTag returns a bit for each position that has tag.
func (b *bucket) matchTag(tag byte) uint16 {
	pattern := uint64(tag) * 0x0101010101010101
	return findZeroBytes(binary.LittleEndian.Uint64(b.tags[:])^pattern) | findZeroBytes(binary.LittleEndian.Uint64(b.tags[8:])^pattern)<<8
}

// findZeroBytes returns a bit for each byte of word that is 0.
func findZeroBytes(word uint64) uint16 {
	const lowBits, gatherHighBits = 0x7f7f7f7f7f7f7f7f, 0x0002040810204081
	return uint16(^((word&lowBits + lowBits) | word | lowBits) * gatherHighBits >> 56)
}

func (b *bucket) isFull() bool { return b.tags[bucketSize-1] != 0 }

// getSlotIndex returns the slot index at the first position of matches.
func (b *bucket) getSlotIndex(matches uint16) uint32 {
	encoded := &b.slotIndexes[bits.TrailingZeros16(matches)]
	return uint32(encoded[0]) | uint32(encoded[1])<<8 | uint32(encoded[2])<<16
}

// bucketArray is an open-addressing index in which a full bucket overflows into the next. It is never full. An entry
// stays until the next rebuild, so its slot may be free, have another key, or no longer exist.
type bucketArray []bucket

func computeTag(hash uint64) byte { return max(byte(hash>>24), 1) }

func (a bucketArray) findHome(hash uint64) int {
	home, _ := bits.Mul64(hash, uint64(len(a)))
	return int(home)
}

func (a bucketArray) findNext(bucketIndex int) int {
	if bucketIndex+1 == len(a) {
		return 0
	}
	return bucketIndex + 1
}

func (s *shard) needsResize() bool {
	return s.entryCount*100 >= len(s.buckets)*bucketSize*maxLoadPercent
}

func (s *shard) addToIndex(hash uint64, slotIndex uint32) {
	index := s.buckets.findHome(hash)
	for s.buckets[index].isFull() {
		index = s.buckets.findNext(index)
	}
	b := &s.buckets[index]
	position := bits.TrailingZeros16(b.matchTag(0))
	b.tags[position], b.slotIndexes[position] = computeTag(hash), [3]byte{byte(slotIndex), byte(slotIndex >> 8), byte(slotIndex >> 16)}
	s.entryCount++
}

// beginRebuild must not be called during a rebuild.
func (t *table) beginRebuild(s *shard) {
	bucketCount := int(s.count)*100/resizedLoadPercent/bucketSize + 1
	if s.count > firstRebuildStep || s.needsResize() || len(s.buckets) > bucketCount+bucketCount/2 {
		s.formerBuckets, s.buckets = s.buckets, make(bucketArray, bucketCount)
	}
	// A new page that is read before it is written takes two page faults.
	clear(s.buckets)
	s.entryCount, s.unindexedCount = 0, s.count
	t.continueRebuild(s, firstRebuildStep)
}

func (t *table) continueRebuild(s *shard, slotCount uint32) {
	endIndex := min(s.unindexedCount, s.count)
	s.unindexedCount = endIndex - min(endIndex, slotCount)
	for index := s.unindexedCount; index < endIndex; index++ {
		if stored := s.getSlot(index); stored.state != 0 {
			s.addToIndex(t.hashKey(&stored.key), index)
		}
	}
	if s.unindexedCount == 0 && s.formerBuckets != nil {
		pages.Discard(s.formerBuckets)
		s.formerBuckets = nil
	}
}
