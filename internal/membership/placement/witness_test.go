package placement

import (
	"maps"
	"slices"
	"testing"
)

// countWitnessFanOut returns the most witnesses that one pod has, and the most pods that one
// witness serves.
func countWitnessFanOut(m *Map) (maxWitnessCount, maxPodCount int) {
	type contact struct {
		pod     string
		witness MemberID
	}
	isCounted, witnessCounts, podCounts := map[contact]bool{}, map[string]int{}, map[MemberID]int{}
	for cell := range CellID(len(m.Cells)) {
		pods := m.GetHome(cell).Pods
		for _, member := range listMembers(m, cell) {
			for _, pod := range pods {
				if key := (contact{pod, member.ID}); !slices.Contains(pods, getPodOf(member)) && !isCounted[key] {
					isCounted[key] = true
					witnessCounts[pod]++
					podCounts[member.ID]++
					maxWitnessCount, maxPodCount = max(maxWitnessCount, witnessCounts[pod]), max(maxPodCount, podCounts[member.ID])
				}
			}
		}
	}
	return maxWitnessCount, maxPodCount
}

func TestPodsShareFewWitnesses(t *testing.T) {
	topology := newEvenTopology(50, 10)
	large := mustBuildMap(t, topology)
	lastWitness := slices.DeleteFunc(listMembers(large, CellID(len(large.Cells)-1)), func(member Acceptor) bool {
		return slices.Contains(large.Homes[len(large.Homes)-1].Pods, getPodOf(member))
	})[0]
	for _, test := range []struct {
		name                         string
		m                            *Map
		maxWitnessCount, maxPodCount int
	}{
		{"5 pods", mustBuildMap(t, newEvenTopology(5, 10)), 4, 2},
		{"50 pods", large, 10, 10},
		{"50 pods without the rack of a witness", mustPlanMap(t, large, removeAcceptors(topology, lastWitness.Location)), 10, 10},
		{"50 pods and then 5 more", mustPlanMap(t, large, newEvenTopology(55, 10)), 11, 10},
	} {
		if witnessCount, podCount := countWitnessFanOut(test.m); witnessCount > test.maxWitnessCount || podCount > test.maxPodCount {
			t.Errorf("%s: a pod has %d witnesses and a witness serves %d pods, expected at most %d and %d",
				test.name, witnessCount, podCount, test.maxWitnessCount, test.maxPodCount)
		}
	}
}

func TestRelaysAreNotWitnesses(t *testing.T) {
	m := mustBuildMap(t, newEvenTopology(20, 10))
	for cell := range CellID(len(m.Cells)) {
		for _, member := range listMembers(m, cell) {
			if !slices.Contains(m.GetHome(cell).Pods, getPodOf(member)) && member.ID == m.ListNearbyAcceptors(member.Location)[0] {
				t.Fatalf("the relay %s is the witness of cell %d", member.Name, cell)
			}
		}
	}
}

func TestTwoPodCellsUseFewAcceptorsOfEachPod(t *testing.T) {
	m := mustPlanMap(t, mustBuildMap(t, newEvenTopology(12, 10)), newEvenTopology(13, 11))
	cellCounts := map[string]map[MemberID]int{}
	for cell := range CellID(len(m.Cells)) {
		for _, member := range listMembers(m, cell) {
			if pods, pod := m.GetHome(cell).Pods, getPodOf(member); len(pods) == 2 && slices.Contains(pods, pod) {
				if cellCounts[pod] == nil {
					cellCounts[pod] = map[MemberID]int{}
				}
				cellCounts[pod][member.ID]++
			}
		}
	}
	for pod, counts := range cellCounts {
		if len(counts) != maxTwoPodMembersPerPod || slices.Max(slices.Collect(maps.Values(counts))) != 3 {
			t.Errorf("pod %s has the two-pod cell counts %v, expected 3 on each of %d acceptors", pod, counts, maxTwoPodMembersPerPod)
		}
	}
}
