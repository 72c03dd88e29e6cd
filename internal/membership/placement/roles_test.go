package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"
)

func listCellMembers(m *Map) []Acceptor {
	return slices.DeleteFunc(slices.Clone(m.Acceptors), func(a Acceptor) bool { return !m.IsCellMember(a.ID) })
}

func TestLargePodsKeepSpares(t *testing.T) {
	for _, test := range []struct{ rackCount, memberCount, maxPerRack int }{{8, 16, 2}, {9, 10, 2}, {10, 10, 1}, {30, 30, 1}} {
		members := listCellMembers(buildPodMap(t, test.rackCount, 2))
		if perRack := countInLargestDomain(members, getRackOf); len(members) != test.memberCount || perRack != test.maxPerRack {
			t.Errorf("%+v: %d acceptors are members, and up to %d in one rack", test, len(members), perRack)
		}
	}
}

func TestSpareOfTheSameRackReplacesAMemberPermanently(t *testing.T) {
	topology := newEvenTopology(1, 10)
	current := mustBuildMap(t, topology)
	failed := listCellMembers(current)[0]
	reduced := Topology{Acceptors: slices.DeleteFunc(slices.Clone(topology.Acceptors), func(a Acceptor) bool { return a.Name == failed.Name })}
	repaired := mustPlanMap(t, current, reduced)
	if moveCount, forcedCount := countMoves(current, repaired); moveCount != forcedCount || countInLargestDomain(listCellMembers(repaired), getRackOf) != 1 {
		t.Errorf("%d memberships moved, %d of them forced; the members are %v", moveCount, forcedCount, listCellMembers(repaired))
	}
	if moveCount, _ := countMoves(repaired, mustPlanMap(t, repaired, topology)); moveCount != 0 {
		t.Errorf("the return of %s moved %d memberships, expected none", failed.Name, moveCount)
	}
}

// Earlier releases made every acceptor a member.
func TestPlanTurnsMembersOfAnEarlierMapIntoSpares(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		topology := newEvenTopology(rapid.IntRange(3, 4).Draw(t, "pod_count"), rapid.IntRange(9, 12).Draw(t, "rack_count"))
		built := mustBuildMap(t, topology)
		earlier, err := built.DeriveNext(func(next *Map) {
			for id, cell := range next.Cells {
				for index, member := range listMembers(built, CellID(id)) {
					rack := slices.DeleteFunc(slices.Clone(built.Acceptors), func(a Acceptor) bool {
						return a.Location != member.Location || a.ID != member.ID && slices.Contains(cell.Members, a.ID)
					})
					cell.Members[index] = rapid.SampledFrom(rack).Draw(t, "member").ID
				}
				slices.Sort(cell.Members)
			}
		})
		if err != nil {
			t.Fatal(err)
		}
		target := mustPlanMap(t, earlier, topology)
		if actual, expected := len(listCellMembers(target)), len(listCellMembers(built)); actual != expected || len(target.ListWarnings()) > 0 {
			t.Fatalf("%d acceptors are members, expected %d; warnings: %v", actual, expected, target.ListWarnings())
		}
		again := mustPlanMap(t, target, topology)
		if diff := cmp.Diff([]any{earlier.Homes, target.Cells}, []any{again.Homes, again.Cells}, compareOptions); diff != "" {
			t.Fatalf("the homes changed, or the second plan changed a cell:\n%s", diff)
		}
	})
}

// countPodsPerMember returns, per acceptor, the number of pods whose servers use it.
func countPodsPerMember(m *Map) map[MemberID]int {
	pods, counts := map[MemberID]map[string]bool{}, map[MemberID]int{}
	for id, cell := range m.Cells {
		for _, member := range cell.Members {
			if pods[member] == nil {
				pods[member] = map[string]bool{}
			}
			for _, pod := range m.GetHome(CellID(id)).Pods {
				pods[member][pod] = true
			}
			counts[member] = len(pods[member])
		}
	}
	return counts
}

func TestLoadOfOtherPodsIsBoundedAndAvoidsRelays(t *testing.T) {
	ungrouped, grouped := mustBuildMap(t, newEvenTopology(maxUngroupedPodCount, 10)), mustBuildMap(t, newEvenTopology(50, 10))
	for name, m := range map[string]*Map{
		"ungrouped": ungrouped, "grouped": grouped, "grown": mustPlanMap(t, ungrouped, newEvenTopology(50, 10)),
	} {
		podCounts := countPodsPerMember(m)
		// An acceptor of a third group in the same zone also serves its own pod.
		if maxCount := slices.Max(slices.Collect(maps.Values(podCounts))); maxCount > 2*podsPerGroup+1 {
			t.Errorf("%s: an acceptor serves %d pods, expected at most %d", name, maxCount, 2*podsPerGroup+1)
		}
		for _, pod := range m.Pods {
			if count := podCounts[m.ListNearbyAcceptors(pod.Name)[0]]; count != 1 {
				t.Errorf("%s: the relay of %s serves %d pods, expected 1", name, pod.Name, count)
			}
		}
	}
}

func TestAddingAPodToAGroupedFleetMovesNoMember(t *testing.T) {
	current := mustBuildMap(t, newEvenTopology(2*podsPerGroup, 5))
	if moveCount, _ := countMoves(current, mustPlanMap(t, current, newEvenTopology(2*podsPerGroup+1, 5))); moveCount != 0 {
		t.Errorf("%d memberships moved, expected none", moveCount)
	}
}

// drawGroupedTopology has more than maxUngroupedPodCount pods of 3 racks, in 3 zones of at least 2 pods.
func drawGroupedTopology(t *rapid.T) Topology {
	var topology Topology
	for zone, minPodCount := range []int{maxUngroupedPodCount - 3, 2, 2} {
		for pod := range rapid.IntRange(minPodCount, minPodCount+4).Draw(t, "pod_count") {
			for rack := range 3 {
				addAcceptors(&topology, fmt.Sprintf("z%d/p%d/r%d", zone, pod, rack), rapid.IntRange(2, 3).Draw(t, "acceptor_count"))
			}
		}
	}
	return topology
}

func TestSharedCellsTolerateFailuresOfPodsAndZones(t *testing.T) {
	topologies := rapid.Custom(drawGroupedTopology)
	for seed := range 8 {
		built, topology := mustBuildMap(t, topologies.Example(seed)), topologies.Example(seed+1)
		planned := mustPlanMap(t, built, topology)
		if diff := cmp.Diff(planned.Cells, mustPlanMap(t, planned, topology).Cells); diff != "" {
			t.Fatalf("the second plan changed a cell:\n%s", diff)
		}
		for _, m := range []*Map{built, planned} {
			if warnings := m.ListWarnings(); len(warnings) > 0 {
				t.Fatalf("unexpected warnings: %v", warnings)
			}
			for cell := range CellID(len(m.Cells)) {
				first, second := m.getServingPods(m.GetHome(cell))
				members, zone := listMembers(m, cell), GetPod(first)
				if zone == GetPod(second) && countByDomain(members, getZoneOf)[zone] < 4 {
					t.Fatalf("cell %d of the pods %s and %s has fewer than 4 members in their zone: %v", cell, first, second, members)
				}
				if first != second && zone == "z0" && GetPod(second) == zone && countInLargestDomain(members, getPodOf) > 1 {
					t.Fatalf("cell %d has two members in one pod: %v", cell, members)
				}
			}
		}
	}
}
