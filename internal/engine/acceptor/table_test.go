package acceptor

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"pgregory.net/rapid"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

func makeKey(index int) placement.VolumeKey {
	var key placement.VolumeKey
	binary.LittleEndian.PutUint64(key[:], uint64(index))
	return key
}

func listKeysOfFirstShard(t *table, count int) (keys []placement.VolumeKey) {
	for index := 0; len(keys) < count; index++ {
		if key := makeKey(index); t.hashKey(&key)%shardCount == 0 {
			keys = append(keys, key)
		}
	}
	return keys
}

func (t *table) sweep(shardIndex int, keep func(*slot, recordID) bool) {
	for index := t.sweepPage(shardIndex, 0, keep); index != 0; {
		index = t.sweepPage(shardIndex, index, keep)
	}
}

// The shard is too large for one step, so lookups, insertions and the pages of sweeps all occur during rebuilds.
func TestLargeShardBehavesAsMapBetweenSteps(t *testing.T) {
	actual, expected := table{}, map[placement.VolumeKey]bool{}
	keys, random := listKeysOfFirstShard(&actual, 5*firstRebuildStep), rand.New(rand.NewPCG(1, 2))
	nextIndex, rebuildingCount := uint32(0), 0
	for round := range 1500 {
		for range 200 {
			key := keys[random.IntN(len(keys))]
			if stored, _ := actual.find(&key); (stored != nil) != expected[key] {
				t.Fatalf("round %d: find(%x) = %+v, expected found = %t", round, key, stored, expected[key])
			} else if stored == nil {
				actual.insert(slot{key: key, state: 1})
				expected[key] = true
			}
		}
		nextIndex = actual.sweepPage(0, nextIndex, func(stored *slot, id recordID) bool {
			isKept := random.IntN(50) > 0 && (round%500 < 400 || id < firstRebuildStep*3/2)
			if !isKept {
				delete(expected, stored.key)
			}
			return isKept
		})
		if actual.shards[0].formerBuckets != nil {
			rebuildingCount++
		}
	}
	if actual.count != len(expected) || rebuildingCount == 0 {
		t.Fatalf("count = %d after %d rounds with a rebuild, expected %d after some", actual.count, rebuildingCount, len(expected))
	}
}

// The keys are confined to one shard, so that short runs grow, compact and shrink it.
func TestTableBehavesAsMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		actual, expected := table{seed: rapid.Uint64().Draw(t, "seed")}, map[placement.VolumeKey]uint64{}
		keys := listKeysOfFirstShard(&actual, 300)
		t.Repeat(map[string]func(*rapid.T){
			"insert": func(t *rapid.T) {
				first := rapid.IntRange(0, len(keys)-1).Draw(t, "first")
				for index, key := range keys[first : first+rapid.IntRange(1, len(keys)-first).Draw(t, "count")] {
					if _, found := expected[key]; !found {
						actual.insert(slot{key: key, state: 1, counter: uint64(index)})
						expected[key] = uint64(index)
					}
				}
			},
			"sweep": func(t *rapid.T) {
				mask, visitCount, count := rapid.Uint16().Draw(t, "mask"), 0, len(expected)
				// Slots do not move, so only those after the last kept one are returned.
				keptCount := 0
				actual.sweep(0, func(stored *slot, id recordID) bool {
					visitCount++
					isKept := mask&(1<<(stored.counter%16)) != 0
					if isKept {
						keptCount = int(id) + 1
					} else {
						delete(expected, stored.key)
					}
					return isKept
				})
				s := &actual.shards[0]
				if visitCount != count || len(s.buckets) > 3*keptCount/bucketSize+2 || len(s.chunks)*chunkSize >= keptCount+chunkSize {
					t.Fatalf("the sweep visited %d of %d slots, and left %d buckets and %d chunks for %d", visitCount, count, len(s.buckets), len(s.chunks), keptCount)
				}
			},
			"": func(t *rapid.T) {
				for _, key := range keys {
					counter, found := expected[key]
					if stored, id := actual.find(&key); (stored != nil) != found || (found && (stored.counter != counter || actual.get(id) != stored)) {
						t.Fatalf("find(%x) = %+v, expected found = %t and counter %d", key, stored, found, counter)
					}
				}
				if actual.count != len(expected) {
					t.Fatalf("count = %d, expected %d", actual.count, len(expected))
				}
			},
		})
	})
}
