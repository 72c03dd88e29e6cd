package acceptor

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/support/pages"
	"github.com/jinhae-cloud/volease/internal/support/slab"
)

const (
	// shardCount bounds the pause of one index rebuild or sweep to a fraction of the table.
	shardCount = 32
	// chunkSize is the number of slots per allocation. They fill one of the allocator's size classes exactly.
	chunkSize = 256
	// An index is resized to resizedLoadPercent when its load reaches maxLoadPercent or falls below a third.
	resizedLoadPercent = 50
	maxLoadPercent     = 88
	bucketSize         = 16
	// maxShardSize is the number of slots that the 3 bytes of bucket.slotIndexes can address.
	maxShardSize = 1 << 24
)

// recordID is a slot's shard times maxShardSize, plus its index there. It is constant until the slot is freed.
type recordID uint32

// slot is a record in 40 bytes without pointers. store defines the fields' meaning.
type slot struct {
	key placement.VolumeKey
	// state is 0 in a free slot.
	state         uint32
	counter       uint64
	expiry        clock.Instant
	firstWaiter   waiterID
	groupPosition uint32
}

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

// table is a hash table with dense slots, so growth rebuilds only an index of 4 bytes per position.
// Inserting a key reads one cache line and appends a slot.
type table struct {
	seed          uint64
	count         int
	shards        [shardCount]shard
	prefetchedIDs []recordID
}

type shard struct {
	// buckets is an open-addressing index in which a full bucket overflows into the next. It is never full.
	buckets []bucket
	// The elements of chunks are slices, because the nil check of a pointer would load another cache line.
	chunks [][]slot
	// count is the number of slots, including the free ones.
	count       uint32
	freeIndexes []uint32
}

func (t *table) hashKey(key *placement.VolumeKey) uint64 {
	return slab.HashKey(t.seed, (*[12]byte)(key))
}

func computeTag(hash uint64) byte { return max(byte(hash>>24), 1) }

func (s *shard) getSlot(index uint32) *slot { return &s.chunks[index/chunkSize][index%chunkSize] }

func (s *shard) needsResize() bool {
	return int(s.count)*100 >= len(s.buckets)*bucketSize*maxLoadPercent
}

func (s *shard) findHome(hash uint64) int {
	home, _ := bits.Mul64(hash, uint64(len(s.buckets)))
	return int(home)
}

func (s *shard) findNext(bucketIndex int) int {
	if bucketIndex+1 == len(s.buckets) {
		return 0
	}
	return bucketIndex + 1
}

// hasRoom reports whether key may be inserted.
func (t *table) hasRoom(key *placement.VolumeKey) bool {
	return t.count < maxShardSize || (t.count < MaxRecords && t.shards[t.hashKey(key)%shardCount].count < maxShardSize)
}

// get returns the slot with id, or nil if it is free.
func (t *table) get(id recordID) *slot {
	s := &t.shards[id/maxShardSize]
	if index := uint32(id % maxShardSize); index < s.count && s.getSlot(index).state != 0 {
		return s.getSlot(index)
	}
	return nil
}

// getSlot returns the slot with id, which may be free but must be in a chunk.
func (t *table) getSlot(id recordID) *slot {
	return t.shards[id/maxShardSize].getSlot(uint32(id % maxShardSize))
}

func makeRecordID(shardIndex uint64, slotIndex uint32) recordID {
	return recordID(shardIndex*maxShardSize) + recordID(slotIndex)
}

// find returns the slot of key, or nil.
func (t *table) find(key *placement.VolumeKey) (*slot, recordID) {
	hash := t.hashKey(key)
	s := &t.shards[hash%shardCount]
	if s.count == 0 {
		return nil, 0
	}
	for index := s.findHome(hash); ; index = s.findNext(index) {
		b := &s.buckets[index]
		for matches := b.matchTag(computeTag(hash)); matches != 0; matches &= matches - 1 {
			slotIndex := b.getSlotIndex(matches)
			if candidate := s.getSlot(slotIndex); candidate.key == *key {
				return candidate, makeRecordID(hash%shardCount, slotIndex)
			}
		}
		if !b.isFull() {
			return nil, 0
		}
	}
}

// prefetch loads the buckets of keys into the CPU's cache, and then the slots that probably hold or will hold
// keys. It returns the IDs of those, which are valid until the next call.
func (t *table) prefetch(keys []placement.VolumeKey) []recordID {
	for index := range keys {
		hash := t.hashKey(&keys[index])
		if s := &t.shards[hash%shardCount]; s.count > 0 {
			home := s.findHome(hash)
			slab.Prefetch(&s.buckets[home])
			slab.Prefetch(&s.buckets[s.findNext(home)])
		}
	}
	t.prefetchedIDs = t.prefetchedIDs[:0]
	for index := range keys {
		hash := t.hashKey(&keys[index])
		if s := &t.shards[hash%shardCount]; s.count > 0 {
			slotIndex := s.guessSlotIndex(hash)
			slab.Prefetch(s.getSlot(slotIndex))
			t.prefetchedIDs = append(t.prefetchedIDs, makeRecordID(hash%shardCount, slotIndex))
		}
	}
	return t.prefetchedIDs
}

// guessSlotIndex returns the first slot with the tag of hash in two buckets, or else one that is about to be used.
func (s *shard) guessSlotIndex(hash uint64) uint32 {
	home := s.findHome(hash)
	for _, index := range [...]int{home, s.findNext(home)} {
		if matches := s.buckets[index].matchTag(computeTag(hash)); matches != 0 {
			return s.buckets[index].getSlotIndex(matches)
		}
	}
	return min(s.count+1, uint32(len(s.chunks))*chunkSize-1)
}

// insert adds a slot, whose key must be absent and have room, and whose state must not be 0.
func (t *table) insert(inserted slot) (*slot, recordID) {
	hash := t.hashKey(&inserted.key)
	s := &t.shards[hash%shardCount]
	if s.needsResize() {
		t.rebuildIndex(s)
	}
	index := s.allocateSlot()
	*s.getSlot(index) = inserted
	s.addToIndex(hash, index)
	t.count++
	return s.getSlot(index), makeRecordID(hash%shardCount, index)
}

func (s *shard) allocateSlot() uint32 {
	if len(s.freeIndexes) > 0 {
		index := s.freeIndexes[0]
		s.freeIndexes = s.freeIndexes[1:]
		return index
	}
	if s.count%chunkSize == 0 {
		s.chunks = append(s.chunks, make([]slot, chunkSize))
	}
	s.count++
	return s.count - 1
}

func (s *shard) addToIndex(hash uint64, slotIndex uint32) {
	index := s.findHome(hash)
	for s.buckets[index].isFull() {
		index = s.findNext(index)
	}
	b := &s.buckets[index]
	position := bits.TrailingZeros16(b.matchTag(0))
	b.tags[position], b.slotIndexes[position] = computeTag(hash), [3]byte{byte(slotIndex), byte(slotIndex >> 8), byte(slotIndex >> 16)}
}

func (t *table) rebuildIndex(s *shard) {
	if bucketCount := int(s.count)*100/resizedLoadPercent/bucketSize + 1; s.needsResize() || len(s.buckets) > bucketCount+bucketCount/2 {
		pages.Discard(s.buckets)
		s.buckets = make([]bucket, bucketCount)
	}
	// A new page that is read before it is written takes two page faults.
	clear(s.buckets)
	for index := range s.count {
		if stored := s.getSlot(index); stored.state != 0 {
			s.addToIndex(t.hashKey(&stored.key), index)
		}
	}
}

// sweep frees the slots of one shard for which keep returns false. keep must not insert a slot.
func (t *table) sweep(shardIndex int, keep func(*slot, recordID) bool) {
	s := &t.shards[shardIndex]
	previousCount := t.count
	for index := range s.count {
		if stored := s.getSlot(index); stored.state != 0 && !keep(stored, makeRecordID(uint64(shardIndex), index)) {
			*stored = slot{}
			s.freeIndexes = append(s.freeIndexes, index)
			t.count--
		}
	}
	if t.count < previousCount {
		s.trimFreeSlots()
		t.rebuildIndex(s)
	}
}

// trimFreeSlots returns the memory of the free slots at the end. The lowest of the others are used first.
func (s *shard) trimFreeSlots() {
	for s.count > 0 && s.getSlot(s.count-1).state == 0 {
		s.count--
	}
	slices.Sort(s.freeIndexes)
	remainingCount, _ := slices.BinarySearch(s.freeIndexes, s.count)
	s.freeIndexes = append([]uint32(nil), s.freeIndexes[:remainingCount]...)
	s.chunks = slices.Delete(s.chunks, int(s.count+chunkSize-1)/chunkSize, len(s.chunks))
}
