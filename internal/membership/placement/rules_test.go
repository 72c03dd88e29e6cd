package placement

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"
)

// ruleResults says which rules a member set satisfies, in order of priority. It is written
// from the rules, independently of the assigner's cost.
type ruleResults struct{ pod, host, rack bool }

func evaluateRules(members []Acceptor, firstPod, secondPod string) ruleResults {
	minority := len(members) / 2
	results := ruleResults{
		pod:  countInLargestDomain(members, getPodOf) <= minority,
		host: countInLargestDomain(members, getHostOf) <= minority,
		rack: countInLargestDomain(members, getRackOf) <= minority,
	}
	if firstPod == secondPod {
		results.pod = countByDomain(members, getPodOf)[firstPod] > minority
	}
	return results
}

// existsSubset reports whether some size acceptors, added to chosen, satisfy isAccepted.
func existsSubset(acceptors, chosen []Acceptor, size int, isAccepted func([]Acceptor) bool) bool {
	if size == 0 {
		return isAccepted(chosen)
	}
	for i := range acceptors {
		if existsSubset(acceptors[i+1:], append(chosen, acceptors[i]), size-1, isAccepted) {
			return true
		}
	}
	return false
}

// checkRulesExhaustively fails if a cell breaks a rule although some member set satisfies
// that rule and all rules before it.
func checkRulesExhaustively(t *rapid.T, m *Map) {
	for _, home := range m.Homes {
		first, second := m.getServingPods(&home)
		isReachable := func(goal ruleResults) bool {
			return existsSubset(m.Acceptors, nil, len(m.Cells[home.FirstCell].Members), func(members []Acceptor) bool {
				results := evaluateRules(members, first, second)
				return results.pod && (results.host || !goal.host) && (results.rack || !goal.rack)
			})
		}
		checked := map[ruleResults]bool{}
		for cell := home.FirstCell; cell < home.FirstCell+CellID(home.CellCount); cell++ {
			actual := evaluateRules(listMembers(m, cell), first, second)
			if !checked[actual] && (!actual.pod && isReachable(ruleResults{}) ||
				!actual.host && isReachable(ruleResults{host: true}) ||
				!actual.rack && isReachable(ruleResults{host: true, rack: true})) {
				t.Fatalf("cell %d of home %v has %+v, but a better set exists; members: %v", cell, home, actual, listMembers(m, cell))
			}
			checked[actual] = true
		}
	}
}

func drawSmallTopology(t *rapid.T) Topology {
	topology := drawTopology(t, 2, 2, 3)
	for len(topology.Acceptors) > 11 {
		index := rapid.IntRange(0, len(topology.Acceptors)-1).Draw(t, "removed_index")
		topology.Acceptors = slices.Delete(topology.Acceptors, index, index+1)
	}
	return topology
}

func TestBuildMapBreaksOnlyRulesThatTheTopologyForces(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) { checkRulesExhaustively(t, mustBuildMap(t, drawSmallTopology(t))) })
}

func TestPlanMapBreaksOnlyRulesThatTheTopologyForces(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		// Both topologies number their acceptors alike, so many stay, some in another rack.
		checkRulesExhaustively(t, mustPlanMap(t, mustBuildMap(t, drawSmallTopology(t)), drawSmallTopology(t)))
	})
}

func TestEveryBrokenRuleIsReported(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := mustBuildMap(t, drawTopology(t, 3, 2, 4))
		expected := map[WarningKind]int{}
		for cell := range CellID(len(m.Cells)) {
			first, second := m.getServingPods(m.GetHome(cell))
			members := listMembers(m, cell)
			results := evaluateRules(members, first, second)
			for kind, isBroken := range map[WarningKind]bool{
				WarningHostMajority: !results.host,
				WarningRackMajority: !results.rack,
				WarningPodIsolation: !results.pod && first == second,
				WarningPodMajority:  !results.pod && first != second,
				WarningZoneMajority: GetPod(first) != GetPod(second) && countInLargestDomain(members, getZoneOf) > len(members)/2,
			} {
				if isBroken {
					expected[kind]++
				}
			}
		}
		actual := map[WarningKind]int{}
		for _, warning := range m.ListWarnings() {
			actual[warning.Kind] = warning.CellCount
		}
		if diff := cmp.Diff(expected, actual); diff != "" {
			t.Fatalf("cell counts per warning (-expected +actual):\n%s", diff)
		}
	})
}

// drawAmpleTopology has 3 zones, and in every pod 2 to 8 racks and at least 4 acceptors.
func drawAmpleTopology(t *rapid.T) Topology {
	var topology Topology
	for zone := range 3 {
		for pod := range rapid.IntRange(1, 3).Draw(t, "pod_count") {
			for rack := range rapid.IntRange(2, 8).Draw(t, "rack_count") {
				addAcceptors(&topology, fmt.Sprintf("z%d/p%d/r%d", zone, pod, rack), rapid.IntRange(1+countIf(rack < 2), 4).Draw(t, "acceptor_count"))
			}
		}
	}
	return topology
}

func TestCellShapesOnUnevenTopologies(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := mustBuildMap(t, drawAmpleTopology(t))
		if warnings := m.ListWarnings(); len(warnings) > 0 {
			t.Fatalf("unexpected warnings: %v", warnings)
		}
		rackCounts := map[string]int{}
		for rack := range countByDomain(m.Acceptors, getRackOf) {
			rackCounts[GetPod(rack)]++
		}
		for cell := range CellID(len(m.Cells)) {
			pods, members := m.GetHome(cell).Pods, listMembers(m, cell)
			podCounts, usedRackCount := countByDomain(members, getPodOf), len(countByDomain(members, getRackOf))
			var isExpectedShape bool
			switch {
			case len(pods) == 2:
				isExpectedShape = podCounts[pods[0]] == 2 && podCounts[pods[1]] == 2 && usedRackCount == 5
			case rackCounts[pods[0]] == 2:
				isExpectedShape = podCounts[pods[0]] == 4 && usedRackCount == 3
			default:
				isExpectedShape = podCounts[pods[0]] == 5 && usedRackCount == min(5, rackCounts[pods[0]])
			}
			if !isExpectedShape {
				t.Fatalf("cell %d of home %v has the members %v", cell, pods, members)
			}
		}
	})
}

func TestMembersOfOneRackCarrySimilarLoad(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := mustBuildMap(t, drawAmpleTopology(t))
		loads := countOnePodCells(m)
		for _, a := range m.Acceptors {
			for _, b := range m.Acceptors {
				if a.Location == b.Location && m.IsCellMember(b.ID) && loads[a.ID] > loads[b.ID]+1 {
					t.Fatalf("%s is in %d cells and %s in %d", a.Name, loads[a.ID], b.Name, loads[b.ID])
				}
			}
		}
	})
}

// countOnePodCells counts, per acceptor, the cells of its own pod's home that it is in.
func countOnePodCells(m *Map) map[MemberID]int {
	loads := map[MemberID]int{}
	for cell := range CellID(len(m.Cells)) {
		for _, member := range listMembers(m, cell) {
			loads[member.ID] += countIf(slices.Equal(m.GetHome(cell).Pods, []string{getPodOf(member)}))
		}
	}
	return loads
}

func TestBuildMapIgnoresTheOrderOfAcceptors(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		topology := drawTopology(t, 2, 3, 4)
		shuffled := Topology{Acceptors: rapid.Permutation(topology.Acceptors).Draw(t, "order")}
		if diff := cmp.Diff(mustBuildMap(t, topology).Cells, mustBuildMap(t, shuffled).Cells); diff != "" {
			t.Fatalf("cells depend on the order:\n%s", diff)
		}
	})
}

func TestFleetMapIsBalancedMixedAndCompact(t *testing.T) {
	for _, test := range []struct{ podCount, maxContactCount, memberSetCount, maxSize int }{
		{1, 10, 20, 1200}, {5, 18, 110, 5200}, {13, 34, 338, 15000}, {50, 35, 1015, 76000},
	} {
		m := mustBuildMap(t, newEvenTopology(test.podCount, 10))
		for id, load := range countOnePodCells(m) {
			if load != 10 {
				t.Errorf("%d pods: acceptor %d is in %d one-pod cells, expected 10", test.podCount, id, load)
			}
		}
		memberSets, contacts := map[string]bool{}, map[string]map[MemberID]bool{}
		for _, pod := range m.Pods {
			contacts[pod.Name] = map[MemberID]bool{}
		}
		for id, cell := range m.Cells {
			memberSets[fmt.Sprint(cell.Members)] = true
			for _, pod := range m.GetHome(CellID(id)).Pods {
				for _, member := range cell.Members {
					contacts[pod][member] = true
				}
			}
		}
		if len(memberSets) != test.memberSetCount {
			t.Errorf("%d pods: the cells have %d distinct member sets, expected %d", test.podCount, len(memberSets), test.memberSetCount)
		}
		for pod, members := range contacts {
			if len(members) > test.maxContactCount {
				t.Errorf("%d pods: a server in %s talks to %d acceptors, expected at most %d", test.podCount, pod, len(members), test.maxContactCount)
			}
		}
		if size := len(SignMap(m, testSigningKey)); size > test.maxSize {
			t.Errorf("%d pods: the map has %d bytes, expected at most %d", test.podCount, size, test.maxSize)
		}
	}
}

func TestCellSize(t *testing.T) {
	for _, test := range []struct {
		rackSizes []int
		expected  int
	}{{[]int{3}, 3}, {[]int{2, 2}, 3}, {[]int{3, 1, 1}, 3}, {[]int{5}, 5}, {[]int{3, 3}, 5}, {[]int{2, 2, 1}, 5}} {
		var topology Topology
		for rack, size := range test.rackSizes {
			addAcceptors(&topology, fmt.Sprint("r", rack), size)
		}
		if actual := len(mustBuildMap(t, topology).Cells[0].Members); actual != test.expected {
			t.Errorf("racks %v: cell size is %d, expected %d", test.rackSizes, actual, test.expected)
		}
	}
}

func BenchmarkBuildMap(b *testing.B) {
	for _, podCount := range []int{5, 50} {
		topology := newEvenTopology(podCount, 10)
		b.Run(fmt.Sprint("pods=", podCount), func(b *testing.B) {
			for b.Loop() {
				mustBuildMap(b, topology)
			}
		})
	}
}

// Bug 1134. A pass for each value below addedLoad would never finish.
func TestBalancingSkipsLoadsThatNoAcceptorHas(t *testing.T) {
	const addedLoad = math.MaxInt / 2
	m := mustBuildMap(t, newEvenTopology(2, 5))
	a := newAssigner(m, len(m.Cells[0].Members))
	for _, c := range a.candidates {
		for kind := range c.homeCellCounts {
			c.homeCellCounts[kind] += addedLoad
		}
	}
	if a.balanceLoad() {
		t.Error("balanceLoad = true for a balanced map, expected false")
	}
}

// Bug 1134.
func BenchmarkPlanWithManyCells(b *testing.B) {
	var topology Topology
	for index := range 10 {
		addAcceptors(&topology, fmt.Sprintf("p%d/r%d", index/5, index%5), 1)
	}
	topology.CellsPerPod, topology.CellsPerPodPair = MaxCellsPerHome, MaxCellsPerHome
	m, grown, large := mustBuildMap(b, topology), topology, newEvenTopology(13, 20)
	addAcceptors(&grown, "p0/r5", 1)
	large.CellsPerPodPair = 1024
	for name, plan := range map[string]func() *Map{
		"unchanged": func() *Map { return mustPlanMap(b, m, topology) },
		"grown":     func() *Map { return mustPlanMap(b, m, grown) },
		"new":       func() *Map { return mustBuildMap(b, large) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.Logf("%x", plan().ComputeHash())
			}
		})
	}
}
