package replica

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

// generateExtent returns an extent whose offset and size are uniform on a logarithmic scale, and often aligned.
func generateExtent(random *rand.Rand, maxOffsetShift int) Extent {
	generateValue := func(maxShift int) int64 {
		shift := random.IntN(maxShift + 1)
		alignment := random.IntN(shift + 1)
		return max(0, (1+random.Int64N(1<<shift))>>alignment<<alignment-random.Int64N(2))
	}
	return Extent{Offset: generateValue(maxOffsetShift), Size: generateValue(40)}
}

// buildReferenceBitmap is the definition of the stored format: the lowest scale that fits, and no trailing zero byte.
func buildReferenceBitmap(extents []Extent) (b bitmap) {
	for _, extent := range extents {
		for (extent.Offset+max(extent.Size, 1)-1)>>(minRegionShift+b.Scale) >= 8*maxBitmapSize {
			b.Scale++
		}
	}
	for _, extent := range extents {
		for index, last := extent.getIndexRange(minRegionShift + b.Scale); index <= last; index++ {
			for int64(len(b.Bits)) <= index/8 {
				b.Bits = append(b.Bits, 0)
			}
			b.Bits[index/8] |= 1 << (index % 8)
		}
	}
	return b
}

func requireReferenceBitmap(t *testing.T, seed uint64, actual bitmap, extents []Extent) {
	t.Helper()
	if expected := buildReferenceBitmap(extents); !reflect.DeepEqual(actual, expected) {
		t.Fatalf("seed %d: the bitmap has %v, expected %v", seed, actual.listExtents(), expected.listExtents())
	}
}

// Writes are added in any order, and are stored and confirmed later, with checkpoints in between.
func TestRecentWritesMatchListOfWrites(t *testing.T) {
	for seed := range uint64(15) {
		random := rand.New(rand.NewPCG(seed, 0))
		maxOffsetShift := 30 + random.IntN(32)
		var recent recentWrites
		var writes, unconfirmed []mirroredWrite
		var stored bitmap
		var storedExtents []Extent
		for step := range uint64(40) {
			isCheckpoint := random.IntN(5) == 0
			if isCheckpoint {
				finished := position{Token: 1, Sequence: random.Uint64N(step + 1)}
				isFinished := func(w mirroredWrite) bool { return !finished.isBefore(w.Position) }
				recent.removeWrites(finished)
				writes, unconfirmed = slices.DeleteFunc(writes, isFinished), slices.DeleteFunc(unconfirmed, isFinished)
				stored, storedExtents = bitmap{}, nil
			} else {
				w := mirroredWrite{Extent: generateExtent(random, maxOffsetShift), Position: position{Token: 1, Sequence: step + random.Uint64N(5)}}
				if len(writes) > 0 && random.IntN(2) == 0 {
					w.Extent.Offset = writes[random.IntN(len(writes))].Extent.Offset + random.Int64N(4<<minRegionShift)
				}
				writes = append(writes, w)
				if !recent.addWrite(w) {
					unconfirmed = append(unconfirmed, w)
				} else if !reflect.DeepEqual(stored, buildReferenceBitmap(append(storedExtents, w.Extent))) {
					t.Fatalf("seed %d: %v counts as marked, but the stored bitmap has %v", seed, w.Extent, stored.listExtents())
				}
			}
			var extents []Extent
			for _, w := range writes {
				extents = append(extents, w.Extent)
			}
			requireReferenceBitmap(t, seed, recent.getBitmap(), extents)
			if !isCheckpoint && random.IntN(2) == 0 {
				continue
			}
			stored, storedExtents = stored.addBitmap(recent.getBitmap()), extents
			requireReferenceBitmap(t, seed, stored, storedExtents)
			for _, w := range unconfirmed {
				recent.confirmMarks(w.Extent)
				requireEqual(t, "the result of addWrite after confirmMarks", recent.addWrite(w), true)
			}
			unconfirmed = nil
		}
	}
}

func TestBlockSetMatchesListOfExtents(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		set, extents := blockSet{}, make([]Extent, 1+random.IntN(4))
		for index := range extents {
			extents[index] = generateExtent(random, 45)
			set.addExtent(extents[index])
		}
		for range 100 {
			near := extents[random.IntN(len(extents))]
			offsets := []int64{near.Offset, near.Offset + near.Size, near.Offset + random.Int64N(near.Size+1)}
			query := Extent{Size: random.Int64N(1 << random.IntN(28))}
			query.Offset = max(0, offsets[random.IntN(3)]-random.Int64N(2)*query.Size+random.Int64N(4*BlockSize)-2*BlockSize)
			first, last := query.getIndexRange(blockShift)
			expected := slices.ContainsFunc(extents, func(extent Extent) bool {
				otherFirst, otherLast := extent.getIndexRange(blockShift)
				return first <= otherLast && otherFirst <= last
			})
			if actual := set.overlapsExtent(query); actual != expected {
				t.Fatalf("seed %d: overlapsExtent(%v) is %t for %v, expected %t", seed, query, actual, extents, expected)
			}
		}
	}
}

func TestLargestExtentTakesFewEntries(t *testing.T) {
	extent := Extent{Offset: BlockSize, Size: maxExtentSize}
	var recent recentWrites
	recent.addWrite(mirroredWrite{Extent: extent})
	set := blockSet{}
	set.addExtent(extent)
	if len(recent.regions) > 8*maxBitmapSize || len(set) > 2*blockLevelCount {
		t.Errorf("the extent takes %d regions and %d words, expected at most %d and %d", len(recent.regions), len(set), 8*maxBitmapSize, 2*blockLevelCount)
	}
}
