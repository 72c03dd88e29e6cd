package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// countVolumesByCell generates volumeCount IDs, checks that they parse and differ, and counts them by cell.
func countVolumesByCell(t fataler, m *Map, volumeCount int, locations ...string) map[CellID]int {
	t.Helper()
	random := newTestRandom()
	counts := map[CellID]int{}
	keys := map[VolumeKey]bool{}
	for range volumeCount {
		id, err := m.GenerateVolumeID("tenant/volume", locations, random)
		if err != nil {
			t.Fatalf("GenerateVolumeID: %v", err)
		}
		parsed, err := ParseVolumeID(id.String())
		if err != nil || parsed != id || keys[id.key] {
			t.Fatalf("%v parses as %v (error %v), or repeats a key", id, parsed, err)
		}
		keys[id.key] = true
		ref, _ := m.Resolve(parsed)
		counts[ref.Cell]++
	}
	return counts
}

func TestVolumesOfOneRackPairShareOneCell(t *testing.T) {
	m := mustBuildMap(t, newEvenTopology(2, 10))
	for _, equivalentLocations := range [][][]string{
		{{"a/p0/r2", "a/p0/r7"}, {"a/p0/r7", "a/p0/r2"}, {"a/p0/r2", "a/p0/r2", "a/p0/r7", "a/p0/r1"}},
		{{"a/p0/r2", "a/p1/r2"}, {"a/p1/r2", "a/p0/r2"}, {"a/p0/r2", "a/p0/r5", "a/p1/r2"}},
	} {
		counts := map[CellID]int{}
		for _, locations := range equivalentLocations {
			maps.Copy(counts, countVolumesByCell(t, m, 50, locations...))
		}
		if len(counts) != 1 {
			t.Errorf("volumes at %v are in the cells %v, expected one", equivalentLocations, counts)
		}
	}
}

func TestVolumesWithoutKnownRackPairUseEveryCell(t *testing.T) {
	m := mustBuildMap(t, newEvenTopology(1, 10))
	for _, locations := range [][]string{{"a/p0/r1", "a/p0/r1"}, {"a/p0", "a/p0"}, {"a/p0/r1", "a/p0/other"}, {"a/p0/other", "a/p0/r1"}} {
		if counts := countVolumesByCell(t, m, 500, locations...); len(counts) != len(m.Cells) {
			t.Errorf("volumes at %v are in %d cells, expected %d", locations, len(counts), len(m.Cells))
		}
	}
}

func TestEveryRackPairHasCellsInItsHome(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := mustBuildMap(t, drawTopology(t, 2, 2, 6))
		first := rapid.SampledFrom(m.Acceptors).Draw(t, "first").Location
		second := rapid.SampledFrom(m.Acceptors).Draw(t, "second").Location
		expected := slices.Compact(slices.Sorted(slices.Values([]string{GetPod(first), GetPod(second)})))
		for cell := range countVolumesByCell(t, m, 5, first, second) {
			if pods := m.GetHome(cell).Pods; !slices.Equal(pods, expected) {
				t.Fatalf("cell %d has the home %v, expected %v", cell, pods, expected)
			}
		}
	})
}

// computeImbalance returns the load of the busiest acceptor over the mean of all members, from the volumes whose primary is in one
// of primaryRacks. A pair of racks has volumes in proportion to the product of their sizes.
func computeImbalance(m *Map, rackSizes []int, primaryRacks ...int) float64 {
	loads := map[MemberID]float64{}
	totalLoad := 0.0
	for _, primary := range primaryRacks {
		for secondary, size := range rackSizes {
			cells := m.selectCells(0, []string{fmt.Sprintf("a/p0/r%d", primary), fmt.Sprintf("a/p0/r%d", secondary)})
			for _, cell := range cells {
				for _, member := range m.Cells[cell].Members {
					load := float64(rackSizes[primary]*size) / float64(len(cells))
					loads[member] += load
					totalLoad += load
				}
			}
		}
	}
	return slices.Max(slices.Collect(maps.Values(loads))) * float64(len(countOnePodCells(m))) / totalLoad
}

func buildPodMap(t fataler, rackCount, acceptorsPerRack int) *Map {
	var topology Topology
	for rack := range rackCount {
		addAcceptors(&topology, fmt.Sprintf("a/p0/r%d", rack), acceptorsPerRack)
	}
	return mustBuildMap(t, topology)
}

func TestRackPairsLoadAcceptorsEvenly(t *testing.T) {
	listEqualRacks := func(rackCount int) []int { return slices.Repeat([]int{80}, rackCount) }
	for _, test := range []struct {
		rackSizes        []int
		acceptorsPerRack int
		maxImbalance     float64
	}{
		{listEqualRacks(2), 10, 1.05},
		{listEqualRacks(3), 2, 1.05},
		{listEqualRacks(3), 6, 1.25},
		{listEqualRacks(4), 2, 1.1},
		{listEqualRacks(10), 2, 1.2},
		{listEqualRacks(100), 2, 1.2},
		{[]int{80, 40, 40, 40, 40, 40, 40}, 2, 1.4},
		{[]int{80, 10, 10, 10, 10, 10, 10, 10, 10, 10}, 2, 1.4},
		{[]int{80, 80, 60, 60, 40, 40, 20, 20, 10, 10}, 2, 1.4},
	} {
		m := buildPodMap(t, len(test.rackSizes), test.acceptorsPerRack)
		var racks []int
		for rack := range test.rackSizes {
			racks = append(racks, rack)
		}
		if imbalance := computeImbalance(m, test.rackSizes, racks...); imbalance > test.maxImbalance {
			t.Errorf("%+v: the busiest acceptor has %.2f times the mean load", test, imbalance)
		}
	}
}

func TestTakeoverOfOneRackIsSpreadOverAcceptors(t *testing.T) {
	const rackCount = 10
	m := buildPodMap(t, rackCount, 2)
	for rack := range rackCount {
		// An acceptor in 6 of the rack's 9 cells has 1.33 times the mean load.
		if imbalance := computeImbalance(m, slices.Repeat([]int{80}, rackCount), rack); imbalance > 1.35 {
			t.Errorf("rack %d: the busiest acceptor has %.2f times the mean load, expected at most 1.35", rack, imbalance)
		}
	}
}

func BenchmarkRackPairTable(b *testing.B) {
	for _, rackCount := range []int{10, 100, 2048} {
		b.Run(fmt.Sprint(rackCount), func(b *testing.B) {
			m := buildPodMap(b, rackCount, 2)
			for b.Loop() {
				m.buildRackPairTable(&m.Homes[0])
			}
		})
	}
}
