package replica

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestBitmapCoversItsExtentsWithinItsSizeLimit(t *testing.T) {
	extentLists := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Extent {
		return Extent{Offset: rapid.Int64Range(0, maxVolumeSize-maxExtentSize-1).Draw(t, "offset"), Size: rapid.Int64Range(1, maxExtentSize).Draw(t, "size")}
	}), 0, 5)
	rapid.Check(t, func(t *rapid.T) {
		first, second := extentLists.Draw(t, "first"), extentLists.Draw(t, "second")
		union, err := decodeMessage[bitmap](encodeMessage(bitmap{}.addExtents(first...).addBitmap(bitmap{}.addExtents(second...))))
		if err != nil {
			t.Fatal(err)
		}
		for _, extent := range slices.Concat(first, second) {
			covers := func(e Extent) bool { return e.Offset <= extent.Offset && extent.Offset+extent.Size <= e.Offset+e.Size }
			if !slices.ContainsFunc(union.listExtents(), covers) || !union.overlapsExtent(extent) {
				t.Fatalf("the extents %v do not cover %v", union.listExtents(), extent)
			}
		}
	})
}

func TestBitmapListsOnlyMarkedRegions(t *testing.T) {
	actual := bitmap{}.addExtents(Extent{Offset: 9 << 20}, Extent{Offset: 1<<20 - 1, Size: 2}, Extent{Offset: 3 << 20, Size: 1 << 20}).listExtents()
	if expected := []Extent{{0, 2 << 20}, {3 << 20, 1 << 20}, {9 << 20, 1 << 20}}; !slices.Equal(actual, expected) {
		t.Errorf("the extents are %v, expected %v", actual, expected)
	}
}

func TestCheckpointsKeepAllMarksForAbsentCopy(t *testing.T) {
	const regionCount = 3 * maxCheckpointCount
	absent := checkpointList{{ID: "shared", Copies: []CopyID{"a", "b", "c"}}}
	primary := absent
	for index := range int64(regionCount) {
		previous := primary.markRegions(bitmap{}.addExtents(Extent{Offset: index << 20}))
		primary = previous.addCheckpoint(checkpoint{ID: fmt.Sprint(index), Copies: []CopyID{"a", "b"}})
		if actual, expected := primary.findDifferences(previous).listExtents(), []Extent{{index << 20, 1 << 20}}; !slices.Equal(actual, expected) {
			t.Fatalf("a copy that has missed one checkpoint differs in %v, expected %v", actual, expected)
		}
	}
	requireEqual(t, "the number of checkpoints", len(primary), 3)
	if actual, expected := primary.findDifferences(absent).listExtents(), []Extent{{0, regionCount << 20}}; !slices.Equal(actual, expected) {
		t.Errorf("the absent copy differs in %v, expected %v", actual, expected)
	}
	requireEqual(t, "IsFull without a common checkpoint", primary.findDifferences(checkpointList{{ID: "0"}}).IsFull, true)
}
