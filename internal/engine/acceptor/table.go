package acceptor

import (
	"slices"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/support/slab"
)

const (
	// shardCount bounds the memory of one index rebuild to a fraction of the table.
	shardCount    = 32
	sweepPageSize = 1024
	// chunkSize is the number of slots per allocation. They fill one of the allocator's size classes exactly.
	chunkSize = 256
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

// table is a hash table with dense slots, so growth rebuilds only an index of 4 bytes per position.
// Inserting a key reads one cache line and appends a slot.
type table struct {
	seed          uint64
	count         int
	shards        [shardCount]shard
	prefetchedIDs []recordID
}

type shard struct {
	// During a rebuild, the slots below unindexedCount may be only in formerBuckets. entryCount is that of buckets.
	buckets, formerBuckets bucketArray
	unindexedCount         uint32
	entryCount             int
	// The elements of chunks are slices, because the nil check of a pointer would load another cache line.
	chunks [][]slot
	// count is the number of slots, including the free ones.
	count uint32
	// freeIndexes is in ascending order, and may list slots that have been used since.
	freeIndexes []uint32
	sweep       shardSweep
}

// shardSweep is what the sweep in progress has found.
type shardSweep struct {
	freeIndexes []uint32
	// usedCount is above the index of each used slot that it has passed, or that has been allocated meanwhile.
	usedCount    uint32
	hasFreedSlot bool
}

func (t *table) hashKey(key *placement.VolumeKey) uint64 {
	return slab.HashKey(t.seed, (*[12]byte)(key))
}

func (s *shard) getSlot(index uint32) *slot { return &s.chunks[index/chunkSize][index%chunkSize] }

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
	stored, slotIndex := s.search(s.buckets, hash, key)
	if stored == nil && s.formerBuckets != nil {
		stored, slotIndex = s.search(s.formerBuckets, hash, key)
	}
	if stored == nil {
		return nil, 0
	}
	return stored, makeRecordID(hash%shardCount, slotIndex)
}

func (s *shard) search(buckets bucketArray, hash uint64, key *placement.VolumeKey) (*slot, uint32) {
	for index := buckets.findHome(hash); ; index = buckets.findNext(index) {
		b := &buckets[index]
		for matches := b.matchTag(computeTag(hash)); matches != 0; matches &= matches - 1 {
			if slotIndex := b.getSlotIndex(matches); slotIndex < s.count {
				if candidate := s.getSlot(slotIndex); candidate.key == *key && candidate.state != 0 {
					return candidate, slotIndex
				}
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
			home := s.buckets.findHome(hash)
			slab.Prefetch(&s.buckets[home])
			slab.Prefetch(&s.buckets[s.buckets.findNext(home)])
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
	home := s.buckets.findHome(hash)
	for _, index := range [...]int{home, s.buckets.findNext(home)} {
		if matches := s.buckets[index].matchTag(computeTag(hash)); matches != 0 {
			return min(s.buckets[index].getSlotIndex(matches), s.count-1)
		}
	}
	return min(s.count+1, uint32(len(s.chunks))*chunkSize-1)
}

// insert adds a slot, whose key must be absent and have room, and whose state must not be 0.
func (t *table) insert(inserted slot) (*slot, recordID) {
	hash := t.hashKey(&inserted.key)
	s := &t.shards[hash%shardCount]
	if s.formerBuckets != nil {
		t.continueRebuild(s, insertionRebuildStep)
	} else if s.needsResize() {
		t.beginRebuild(s)
	}
	index := s.allocateSlot()
	s.sweep.usedCount = max(s.sweep.usedCount, index+1)
	*s.getSlot(index) = inserted
	s.addToIndex(hash, index)
	t.count++
	return s.getSlot(index), makeRecordID(hash%shardCount, index)
}

func (s *shard) allocateSlot() uint32 {
	for len(s.freeIndexes) > 0 {
		index := s.freeIndexes[0]
		if s.freeIndexes = s.freeIndexes[1:]; s.getSlot(index).state == 0 {
			return index
		}
	}
	if s.count%chunkSize == 0 {
		s.chunks = append(s.chunks, make([]slot, chunkSize))
	}
	s.count++
	return s.count - 1
}

// sweepPage frees those of sweepPageSize slots of a shard, from firstIndex on, for which keep returns false. keep must not insert a
// slot. It returns the firstIndex of the next call, or 0 after the last page.
func (t *table) sweepPage(shardIndex int, firstIndex uint32, keep func(*slot, recordID) bool) (nextIndex uint32) {
	s := &t.shards[shardIndex]
	if firstIndex == 0 {
		s.sweep.usedCount = 0
	}
	t.continueRebuild(s, sweepPageSize)
	for nextIndex = firstIndex; nextIndex < min(firstIndex+sweepPageSize, s.count); nextIndex++ {
		stored := s.getSlot(nextIndex)
		if stored.state != 0 && !keep(stored, makeRecordID(uint64(shardIndex), nextIndex)) {
			*stored, s.sweep.hasFreedSlot = slot{}, true
			t.count--
		}
		if stored.state == 0 {
			s.sweep.freeIndexes = append(s.sweep.freeIndexes, nextIndex)
		} else {
			s.sweep.usedCount = max(s.sweep.usedCount, nextIndex+1)
		}
	}
	if nextIndex < s.count {
		return nextIndex
	}
	if s.sweep.hasFreedSlot {
		s.trimFreeSlots()
		if s.formerBuckets == nil {
			t.beginRebuild(s)
		}
	}
	s.sweep = shardSweep{}
	return 0
}

// trimFreeSlots returns the memory of the free slots at the end. The lowest of the others are used first.
func (s *shard) trimFreeSlots() {
	s.count = s.sweep.usedCount
	remainingCount, _ := slices.BinarySearch(s.sweep.freeIndexes, s.count)
	s.freeIndexes = append([]uint32(nil), s.sweep.freeIndexes[:remainingCount]...)
	s.chunks = slices.Delete(s.chunks, int(s.count+chunkSize-1)/chunkSize, len(s.chunks))
}
