package channel

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// The sets exchange their memory whenever one becomes empty.
func TestPendingSetsKeepDistinctHandlesInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var sets [2]pendingSet
		var expected [len(sets)][]uint32
		for range 20 {
			index := rapid.IntRange(0, len(sets)-1).Draw(t, "set")
			handle, stride := rapid.Uint32Range(0, 300).Draw(t, "handle"), rapid.Uint32Range(0, 300).Draw(t, "stride")
			for range rapid.IntRange(0, 4*maxScannedCount).Draw(t, "addedCount") {
				handle = (handle + stride) % 301
				sets[index].add(handle)
				if !slices.Contains(expected[index], handle) {
					expected[index] = append(expected[index], handle)
				}
			}
			keptCount := rapid.IntRange(0, len(expected[index])).Draw(t, "keptCount")
			for ; len(expected[index]) > keptCount; expected[index] = expected[index][1:] {
				if actual := sets[index].list(); !slices.Equal(actual, expected[index]) {
					t.Fatalf("list() = %v, expected %v", actual, expected[index])
				}
				sets[index].removeFirst()
			}
			if actual := sets[index].getLength(); actual != keptCount {
				t.Fatalf("getLength() = %d, expected %d", actual, keptCount)
			}
		}
	})
}
