package placement

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"
)

func removeAcceptors(topology Topology, locationPrefix string) Topology {
	topology.Acceptors = slices.DeleteFunc(slices.Clone(topology.Acceptors), func(a Acceptor) bool {
		return strings.HasPrefix(a.Location, locationPrefix)
	})
	return topology
}

// countMoves returns the number of memberships of current that target lacks, and how many of
// those belong to acceptors that target has removed.
func countMoves(current, target *Map) (moveCount, forcedCount int) {
	for id, cell := range current.Cells {
		for _, member := range cell.Members {
			_, isKept := target.FindAcceptor(member)
			moveCount += countIf(!target.Cells[id].HasMember(member))
			forcedCount += countIf(!isKept)
		}
	}
	return moveCount, forcedCount
}

func TestPlanningTwiceChangesNothing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		first, second := drawTopology(t, 2, 3, 5), drawTopology(t, 2, 3, 5)
		built := mustBuildMap(t, first)
		planned := mustPlanMap(t, built, second)
		for m, topology := range map[*Map]Topology{built: first, planned: second} {
			again := mustPlanMap(t, m, topology)
			if diff := cmp.Diff([]any{m.Cells, m.Homes, m.Pods}, []any{again.Cells, again.Homes, again.Pods}, compareOptions); diff != "" {
				t.Fatalf("an unchanged topology changed map version %d:\n%s", m.Version, diff)
			}
		}
	})
}

func TestVolumesKeepTheirCellThroughAnyChange(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := mustBuildMap(t, drawTopology(t, 2, 3, 3))
		random, refs, locations := newTestRandom(), map[VolumeID]VolumeRef{}, []string{}
		for range 3 {
			for _, acceptor := range m.Acceptors {
				locations = append(locations, acceptor.Location)
			}
			// locations includes those of retired pods, where servers may still create volumes.
			for _, replicas := range rapid.SliceOfN(rapid.SliceOfN(rapid.SampledFrom(locations), 1, 3), 5, 5).Draw(t, "replicas") {
				id, err := m.GenerateVolumeID("volume", replicas, random)
				if err != nil {
					t.Fatalf("replicas %v: %v", replicas, err)
				}
				refs[id], _ = m.Resolve(id)
			}
			m = mustPlanMap(t, m, drawTopology(t, 2, 3, 3))
			for id, expected := range refs {
				if actual, err := m.Resolve(id); err != nil || actual != expected {
					t.Fatalf("%v resolves to %v, %v in version %d, expected %v", id, actual, err, m.Version, expected)
				}
			}
		}
	})
}

func TestPlanMovesFewMembers(t *testing.T) {
	topology := newEvenTopology(5, 10)
	current := mustBuildMap(t, topology)
	grown := Topology{Acceptors: slices.Clone(topology.Acceptors)}
	addAcceptors(&grown, "a/p0/r10", 2)
	for _, test := range []struct {
		name             string
		topology         Topology
		maxUnforcedCount int
	}{
		// The spare cannot join the cells of its rack's other member, so it gets some of its share from others.
		{"remove a rack", removeAcceptors(topology, "a/p0/r3"), 3},
		{"replace a rack", removeAcceptors(grown, "a/p0/r3"), 1},
		// An eleventh member needs 8 of its pod's 100 one-pod memberships.
		{"add a rack", grown, 8},
		{"retire a pod", removeAcceptors(topology, "a/p4/"), 12},
	} {
		target := mustPlanMap(t, current, test.topology)
		moveCount, forcedCount := countMoves(current, target)
		t.Logf("%s: %d memberships move, %d of them forced", test.name, moveCount, forcedCount)
		if moveCount-forcedCount > test.maxUnforcedCount {
			t.Errorf("%s: %d unforced moves, expected at most %d", test.name, moveCount-forcedCount, test.maxUnforcedCount)
		}
		for id, load := range countOnePodCells(target) {
			if load < 8 || load > 12 {
				t.Errorf("%s: acceptor %d is in %d of its pod's cells, expected 8 to 12", test.name, id, load)
			}
		}
		if warnings := target.ListWarnings(); len(warnings) > 0 {
			t.Errorf("%s: unexpected warnings: %v", test.name, warnings)
		}
	}
}

func TestNewPodGetsHomesAndSuppliesWitnesses(t *testing.T) {
	current, warnings, err := BuildMap(newEvenTopology(2, 5), testClusterID)
	if err != nil || len(warnings) != 1 || warnings[0].Kind != WarningPodMajority {
		t.Fatalf("BuildMap returned %v, %v; expected one pod majority warning", warnings, err)
	}
	target, warnings, err := PlanMap(current, newEvenTopology(3, 5))
	if err != nil || len(warnings) != 0 {
		t.Fatalf("PlanMap returned %v, %v; expected no warning", warnings, err)
	}
	if actual, expected := fmt.Sprint(target.Homes), "[a/p0 a/p1 a/p0+a/p1 a/p2 a/p0+a/p2 a/p1+a/p2]"; actual != expected {
		t.Errorf("homes are %s, expected %s", actual, expected)
	}
	if actual, expected := target.ComputeTolerance(target.Homes[2].FirstCell).String(), "2 acceptors, any host, any rack, any pod"; actual != expected {
		t.Errorf("the old two-pod cell survives %q, expected %q", actual, expected)
	}
}

func TestRetiredPodIsServedByAnother(t *testing.T) {
	topology := newEvenTopology(4, 5)
	current := mustBuildMap(t, topology)
	id := mustGenerateID(t, current, "volume", "a/p0/r0")
	retired := removeAcceptors(topology, "a/p0/")
	retired.ServedBy = map[string]string{"a/p0": "a/p2", "a/p9": "a/p3"}
	target := mustPlanMap(t, current, retired)

	for id, expectedPod := range map[VolumeID]string{id: "a/p2", mustGenerateID(t, target, "new", "a/p9/r0"): "a/p3"} {
		ref, err := target.Resolve(id)
		if counts := countByDomain(listMembers(target, ref.Cell), getPodOf); err != nil || counts[expectedPod] != 5 {
			t.Errorf("%v has members in %v (error %v), expected all in %s", id, counts, err, expectedPod)
		}
	}
	if diff := cmp.Diff(target.ListNearbyAcceptors("a/p2"), target.ListNearbyAcceptors("a/p0/r1")); diff != "" {
		t.Errorf("nearby acceptors of the retired pod differ from those of its serving pod:\n%s", diff)
	}
	restored := mustPlanMap(t, target, topology)
	if ref, _ := restored.Resolve(id); countByDomain(listMembers(restored, ref.Cell), getPodOf)["a/p0"] != 5 {
		t.Errorf("the cell did not return to its pod: %v", listMembers(restored, ref.Cell))
	}
}

func TestPlanTiming(t *testing.T) {
	topology := newEvenTopology(1, 3)
	topology.Timing = Timing{LeaseDuration: 4 * time.Second, RenewInterval: time.Second, MaxLeaseDuration: 8 * time.Second}
	current := mustBuildMap(t, topology)
	for requested, expected := range map[Timing]Timing{
		{}:                           current.Timing,
		{LeaseDuration: time.Second}: {time.Second, 300 * time.Millisecond, 8 * time.Second},
	} {
		topology.Timing = requested
		if actual := mustPlanMap(t, current, topology).Timing; actual != expected {
			t.Errorf("timing %v became %v, expected %v", requested, actual, expected)
		}
	}
	for _, topology.Timing = range []Timing{{LeaseDuration: 9 * time.Second}, {MaxLeaseDuration: 9 * time.Second}} {
		if _, _, err := PlanMap(current, topology); err == nil || !strings.Contains(err.Error(), "max_lease_duration") {
			t.Errorf("timing %v: error is %v, expected one about max_lease_duration", topology.Timing, err)
		}
	}
}

func TestPlanContinuesFromNewMembersOfJointCell(t *testing.T) {
	topology := newEvenTopology(1, 5)
	topology.CellsPerPod = 1
	first := mustBuildMap(t, topology)
	var others []MemberID
	for _, acceptor := range first.Acceptors {
		if !first.IsCellMember(acceptor.ID) {
			others = append(others, acceptor.ID)
		}
	}
	joint, err := first.DeriveNext(func(next *Map) { next.Cells[0].NextMembers = others })
	if err != nil {
		t.Fatal(err)
	}
	if cell := mustPlanMap(t, joint, topology).Cells[0]; cell.IsJoint() || !slices.Equal(cell.Members, others) {
		t.Errorf("the planned cell is %+v, expected only the members %v", cell, others)
	}
}
