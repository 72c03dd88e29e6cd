package acceptor

import (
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
	chunkSize = 64
	// An index is resized to resizedLoadPercent when its load reaches maxLoadPercent or falls below a third.
	resizedLoadPercent = 50
	maxLoadPercent     = 85
	minBucketCount     = 16

	// A bucket is 0 if it is empty. Otherwise it is a slot's index in its shard, below a non-zero tag from the
	// key's hash.
	slotIndexBits = 25
	slotIndexMask = 1<<slotIndexBits - 1
)

// slot is a record in 32 bytes without pointers. store defines the fields' meaning.
type slot struct {
	key     placement.VolumeKey
	state   uint32
	counter uint64
	expiry  clock.Instant
}

// table is a hash table of at most 1<<slotIndexBits slots. The slots are dense, and growth rebuilds only
// the index of 4 bytes per bucket. Inserting an absent key reads one cache line and appends.
type table struct {
	seed   uint64
	count  int
	shards [shardCount]shard
	// prefetchedBits keeps the compiler from removing the loads of prefetch.
	prefetchedBits uint32
}

type shard struct {
	// buckets is an open-addressing index with linear probing. It has an empty bucket unless it is nil.
	buckets []uint32
	chunks  []*[chunkSize]slot
	count   uint32
}

func (t *table) hashKey(key *placement.VolumeKey) uint64 {
	return slab.HashKey(t.seed, (*[12]byte)(key))
}

func computeTag(hash uint64) uint32 { return max(uint32(hash)&^slotIndexMask, 1<<slotIndexBits) }

func (s *shard) getSlot(index uint32) *slot { return &s.chunks[index/chunkSize][index%chunkSize] }

func (s *shard) isFull() bool { return int(s.count)*100 >= len(s.buckets)*maxLoadPercent }

func (s *shard) findHome(hash uint64) int {
	home, _ := bits.Mul64(hash, uint64(len(s.buckets)))
	return int(home)
}

func (s *shard) findNextPosition(position int) int {
	if position+1 == len(s.buckets) {
		return 0
	}
	return position + 1
}

// find returns the slot of key, or nil. The pointer is valid until the next sweep.
func (t *table) find(key *placement.VolumeKey) *slot {
	hash := t.hashKey(key)
	s, tag := &t.shards[hash%shardCount], computeTag(hash)
	if s.count == 0 {
		return nil
	}
	for position := s.findHome(hash); s.buckets[position] != 0; position = s.findNextPosition(position) {
		if index := s.buckets[position] ^ tag; index <= slotIndexMask && s.getSlot(index).key == *key {
			return s.getSlot(index)
		}
	}
	return nil
}

// prefetch loads the buckets for keys into the CPU's cache, and then the slots that probably hold or
// will hold keys. The loads of one loop do not depend on each other, so their cache misses overlap; those
// of consecutive calls of find do not.
func (t *table) prefetch(keys []placement.VolumeKey) {
	if len(keys) < 2 {
		return
	}
	const passSize, typicalProbeLength = 96, 10
	var hashes [passSize]uint64
	var addresses [2 * passSize]*uint32
	for pass := range slices.Chunk(keys, passSize) {
		targets := addresses[:0]
		for index := range pass {
			hashes[index] = t.hashKey(&pass[index])
			if s := &t.shards[hashes[index]%shardCount]; s.count > 0 {
				home := s.findHome(hashes[index])
				targets = append(targets, &s.buckets[home], &s.buckets[min(home+typicalProbeLength, len(s.buckets)-1)])
			}
		}
		t.loadAll(targets)
		targets = targets[:0]
		for _, hash := range hashes[:len(pass)] {
			if s := &t.shards[hash%shardCount]; s.count > 0 {
				targets = append(targets, &s.guessSlot(hash).state)
			}
		}
		t.loadAll(targets)
	}
}

func (t *table) loadAll(targets []*uint32) {
	var loadedBits uint32
	for _, target := range targets {
		loadedBits |= *target
	}
	t.prefetchedBits = loadedBits
}

// guessSlot returns the first slot with the tag of hash, or else the one nearest to the next insertion.
func (s *shard) guessSlot(hash uint64) *slot {
	for position := s.findHome(hash); s.buckets[position] != 0; position = s.findNextPosition(position) {
		if index := s.buckets[position] ^ computeTag(hash); index <= slotIndexMask {
			return s.getSlot(index)
		}
	}
	return s.getSlot(min(s.count+1, uint32(len(s.chunks))*chunkSize-1))
}

// insert adds a slot for key, which must be absent.
func (t *table) insert(key *placement.VolumeKey) *slot {
	hash := t.hashKey(key)
	s := &t.shards[hash%shardCount]
	if s.isFull() {
		t.rebuildIndex(s)
	}
	if s.count%chunkSize == 0 {
		s.chunks = append(s.chunks, new([chunkSize]slot))
	}
	inserted := s.getSlot(s.count)
	*inserted = slot{key: *key}
	s.addToIndex(hash, s.count)
	s.count++
	t.count++
	return inserted
}

func (s *shard) addToIndex(hash uint64, index uint32) {
	position := s.findHome(hash)
	for s.buckets[position] != 0 {
		position = s.findNextPosition(position)
	}
	s.buckets[position] = computeTag(hash) | index
}

func (t *table) rebuildIndex(s *shard) {
	if bucketCount := max(int(s.count)*100/resizedLoadPercent, minBucketCount); s.isFull() || len(s.buckets) > bucketCount+bucketCount/2 {
		pages.Discard(s.buckets)
		s.buckets = make([]uint32, bucketCount)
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
