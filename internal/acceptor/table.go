package acceptor

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/pages"
	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/slab"
)

const (
	// shardCount bounds the pause of one index rebuild or sweep to a fraction of the table.
	shardCount = 32
	// chunkSize is the number of slots per allocation.
	chunkSize = 128
	// An index is resized to resizedLoadPercent when its load reaches maxLoadPercent or falls below a third.
	resizedLoadPercent = 50
	maxLoadPercent     = 88
	bucketSize         = 16
	// maxShardSize is the number of slots that the 3 bytes of bucket.slotIndexes can address.
	maxShardSize = 1 << 24
)

// slot is a record in 32 bytes without pointers. store defines the fields' meaning.
type slot struct {
	key     placement.VolumeKey
	state   uint32
	counter uint64
	expiry  clock.Instant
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
	seed            uint64
	count           int
	shards          [shardCount]shard
	prefetchTargets []prefetchTarget
	// prefetchedBits keeps the compiler from removing the loads of prefetch.
	prefetchedBits uint32
}

type shard struct {
	// buckets is an open-addressing index in which a full bucket overflows into the next. It is never full.
	buckets []bucket
	// The elements of chunks are slices, because the nil check of a pointer would load another cache line.
	chunks [][]slot
	count  uint32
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

// hasRoom reports whether key may be inserted.
func (t *table) hasRoom(key *placement.VolumeKey) bool {
	return t.count < maxShardSize || (t.count < MaxRecords && t.shards[t.hashKey(key)%shardCount].count < maxShardSize)
}

// find returns the slot of key, or nil. The pointer is valid until the next sweep.
func (t *table) find(key *placement.VolumeKey) *slot {
	hash := t.hashKey(key)
	s := &t.shards[hash%shardCount]
	if s.count == 0 {
		return nil
	}
	for index := s.findHome(hash); ; index = (index + 1) % len(s.buckets) {
		b := &s.buckets[index]
		for matches := b.matchTag(computeTag(hash)); matches != 0; matches &= matches - 1 {
			if candidate := s.getSlot(b.getSlotIndex(matches)); candidate.key == *key {
				return candidate
			}
		}
		if !b.isFull() {
			return nil
		}
	}
}

// prefetch loads the home buckets of keys into the CPU's cache, and then the slots that probably hold or
// will hold keys. The loads of one loop do not depend on each other, so their cache misses overlap; those
// of consecutive calls of find do not.
func (t *table) prefetch(keys []placement.VolumeKey) {
	targets := t.prefetchTargets[:0]
	for index := range keys {
		hash := t.hashKey(&keys[index])
		if s := &t.shards[hash%shardCount]; s.count > 0 {
			targets = append(targets, prefetchTarget{hash: hash, bucket: &s.buckets[s.findHome(hash)]})
		}
	}
	var loadedBits uint32
	for _, target := range targets {
		loadedBits |= uint32(target.bucket.tags[0])
	}
	for index, target := range targets {
		s := &t.shards[target.hash%shardCount]
		slotIndex := min(s.count+1, uint32(len(s.chunks))*chunkSize-1)
		if matches := target.bucket.matchTag(computeTag(target.hash)); matches != 0 {
			slotIndex = target.bucket.getSlotIndex(matches)
		}
		targets[index].slot = s.getSlot(slotIndex)
	}
	for _, target := range targets {
		loadedBits |= target.slot.state
	}
	clear(targets)
	t.prefetchTargets, t.prefetchedBits = targets, loadedBits
}

type prefetchTarget struct {
	hash   uint64
	bucket *bucket
	slot   *slot
}

// insert adds a slot for key, which must be absent and have room.
func (t *table) insert(key *placement.VolumeKey) *slot {
	hash := t.hashKey(key)
	s := &t.shards[hash%shardCount]
	if s.needsResize() {
		t.rebuildIndex(s)
	}
	if s.count%chunkSize == 0 {
		s.chunks = append(s.chunks, make([]slot, chunkSize))
	}
	inserted := s.getSlot(s.count)
	*inserted = slot{key: *key}
	s.addToIndex(hash, s.count)
	s.count++
	t.count++
	return inserted
}

func (s *shard) addToIndex(hash uint64, slotIndex uint32) {
	index := s.findHome(hash)
	for s.buckets[index].isFull() {
		index = (index + 1) % len(s.buckets)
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
		s.addToIndex(t.hashKey(&s.getSlot(index).key), index)
	}
}

// sweep removes the slots of one shard for which keep returns false. keep may modify the slot, apart from
// its key, and must not use the table.
func (t *table) sweep(shardIndex int, keep func(*slot) bool) {
	s := &t.shards[shardIndex]
	previousCount := s.count
	for index := uint32(0); index < s.count; {
		if current := s.getSlot(index); keep(current) {
			index++
		} else {
			s.count--
			*current = *s.getSlot(s.count)
		}
	}
	if s.count < previousCount {
		t.count -= int(previousCount - s.count)
		s.chunks = slices.Delete(s.chunks, int(s.count+chunkSize-1)/chunkSize, len(s.chunks))
		t.rebuildIndex(s)
	}
}
