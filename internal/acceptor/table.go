package acceptor

import (
	"encoding/binary"
	"math/bits"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/pages"
	"github.com/jinhae-cloud/volease/internal/placement"
)

const (
	// shardCount bounds the pause of one resize or sweep to a fraction of the table.
	shardCount = 32
	// A shard is resized to resizedLoadPercent when its load leaves the range from
	// minLoadPercent to maxLoadPercent. A small shard doubles instead.
	minLoadPercent     = 66
	resizedLoadPercent = 78
	maxLoadPercent     = 90
	// overflowSize is the room for slots past the last bucket; more is appended if needed.
	overflowSize   = 128
	smallShardSize = 32
)

// slot is a record in 32 bytes without pointers. store defines the fields' meaning.
type slot struct {
	key placement.VolumeKey
	// state is 0 in an empty slot.
	state   uint32
	counter uint64
	expiry  clock.Instant
}

// table is an open-addressing hash table whose slots are sorted by hash. The order lets a miss
// stop early at a high load, and makes a resize one sequential pass.
type table struct {
	seed   uint64
	count  int
	shards [shardCount]shard
	// prefetchedStates keeps the compiler from removing the loads of prefetch.
	prefetchedStates uint32
}

type shard struct {
	// slots has bucketCount home positions and then an overflow area; probes never wrap around.
	slots       []slot
	bucketCount int
	count       int
}

func (t *table) hashKey(key *placement.VolumeKey) uint64 {
	high, low := bits.Mul64(binary.LittleEndian.Uint64(key[:])^t.seed, 0x9e3779b97f4a7c15)
	return (high ^ low ^ uint64(binary.LittleEndian.Uint32(key[8:]))) * 0xd6e8feb86659fd93
}

func (s *shard) findHome(hash uint64) int {
	home, _ := bits.Mul64(hash, uint64(s.bucketCount))
	return int(home)
}

// search returns the index of key in s, or the index at which to insert it.
func (t *table) search(s *shard, key *placement.VolumeKey, hash uint64) (int, bool) {
	index := s.findHome(hash)
	for ; index < len(s.slots) && s.slots[index].state != 0; index++ {
		if s.slots[index].key == *key {
			return index, true
		}
		if t.hashKey(&s.slots[index].key) > hash {
			break
		}
	}
	return index, false
}

// find returns the slot of key, or nil. The pointer is valid until the next insert or sweep.
func (t *table) find(key *placement.VolumeKey) *slot {
	hash := t.hashKey(key)
	s := &t.shards[hash%shardCount]
	if index, found := t.search(s, key, hash); found {
		return &s.slots[index]
	}
	return nil
}

// prefetch starts to load the slots at which the searches for keys begin. The loads do not depend
// on each other, so their cache misses overlap; those of consecutive searches do not.
func (t *table) prefetch(keys []placement.VolumeKey) {
	// A key is on average 3 slots behind its home, and a cache line holds 2 slots.
	const prefetchedSlotCount, slotsPerCacheLine = 6, 2
	var states uint32
	for index := range keys {
		hash := t.hashKey(&keys[index])
		s := &t.shards[hash%shardCount]
		home := s.findHome(hash)
		for position := home; position < min(home+prefetchedSlotCount, len(s.slots)); position += slotsPerCacheLine {
			states |= s.slots[position].state
		}
	}
	t.prefetchedStates = states
}

// insert adds a slot for key, which must be absent. The caller sets a non-zero state at once.
func (t *table) insert(key *placement.VolumeKey) *slot {
	hash := t.hashKey(key)
	s := &t.shards[hash%shardCount]
	if s.count*100 >= s.bucketCount*maxLoadPercent {
		t.resize(s)
	}
	index, _ := t.search(s, key, hash)
	empty := index
	for empty < len(s.slots) && s.slots[empty].state != 0 {
		empty++
	}
	if empty == len(s.slots) {
		s.slots = append(s.slots, slot{})
	}
	copy(s.slots[index+1:empty+1], s.slots[index:empty])
	s.slots[index] = slot{key: *key}
	s.count++
	t.count++
	return &s.slots[index]
}

func (t *table) resize(s *shard) {
	previous := s.slots
	s.bucketCount = max(s.count*100/resizedLoadPercent, min(2*s.count+2, smallShardSize))
	s.slots = make([]slot, s.bucketCount, s.bucketCount+min(s.bucketCount/4, overflowSize))
	next := 0
	for index := range previous {
		if previous[index].state == 0 {
			continue
		}
		next = max(next, s.findHome(t.hashKey(&previous[index].key)))
		if next == len(s.slots) {
			s.slots = append(s.slots, slot{})
		}
		s.slots[next] = previous[index]
		next++
	}
	pages.Discard(previous)
}

// sweep removes the slots of one shard for which keep returns false. keep may modify the slot.
func (t *table) sweep(shardIndex int, keep func(*slot) bool) {
	s := &t.shards[shardIndex]
	next, isCompacting := 0, false
	for index := range s.slots {
		current := &s.slots[index]
		switch {
		case current.state == 0:
			isCompacting = false
		case !keep(current):
			*current = slot{}
			s.count--
			t.count--
			if !isCompacting {
				next, isCompacting = index, true
			}
		case isCompacting:
			next = max(next, s.findHome(t.hashKey(&current.key)))
			if next < index {
				s.slots[next], *current = *current, slot{}
			}
			next++
		}
	}
	if s.bucketCount > smallShardSize && s.count*100 < s.bucketCount*minLoadPercent {
		t.resize(s)
	}
}
