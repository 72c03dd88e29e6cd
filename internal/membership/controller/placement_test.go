package controller_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// buildSpreadMap returns a first map as release 4ef5e91 placed it: without spares, gateways or shared cells. topology
// comes from makeFleet, with two acceptors per rack.
func buildSpreadMap(t *testing.T, topology placement.Topology, podCount, racksPerPod int) *placement.Map {
	t.Helper()
	m, _, err := placement.BuildFirstMap(topology, placement.ClusterID{1}, placement.DeriveSigner(signingKey))
	requireNoError(t, err)
	for _, home := range m.Homes {
		var pods []int
		for _, name := range home.Pods {
			pods = append(pods, slices.IndexFunc(topology.Acceptors, func(a placement.Acceptor) bool { return placement.GetPod(a.Location) == name })/2/racksPerPod)
		}
		memberPods := slices.Repeat(pods, placement.MaxCellSize/len(pods))
		for pod := pods[0]; len(memberPods) < placement.MaxCellSize; pod = (pod + 1) % podCount {
			if !slices.Contains(pods, pod) {
				memberPods = append(memberPods, pod)
			}
		}
		for id := int(home.FirstCell); id < int(home.FirstCell)+home.CellCount; id++ {
			for index, pod := range memberPods {
				member := topology.Acceptors[2*racksPerPod*pod+(id+index*2*racksPerPod/placement.MaxCellSize)%(2*racksPerPod)]
				m.Cells[id].Members[index] = placement.ComputeMemberID(member.Name, member.Address)
			}
			slices.Sort(m.Cells[id].Members)
		}
	}
	m, err = placement.VerifyMap(signMap(m).Document, placement.DerivePublicKey(signingKey))
	requireNoError(t, err)
	return m
}

func TestApplyMovesAnEarlierPlacementWithoutLosingLeaseOrTolerance(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates up to 84 acceptors")
	}
	t.Parallel()
	for _, test := range []struct{ podCount, racksPerPod, memberCount int }{{3, 10, 30}, {14, 3, 84}} {
		t.Run(fmt.Sprint(test.podCount, " pods"), func(t *testing.T) {
			t.Parallel()
			topology := makeFleet("a", 1, test.podCount, test.racksPerPod, 2)
			topology.Timing = shortTiming
			c := newClusterWithMap(t, 0, buildSpreadMap(t, topology, test.podCount, test.racksPerPod))
			c.runToSuccess(c.startCluster)
			c.world.RunFor(2 * shortTiming.LeaseDuration)
			holder := c.startHolder()
			c.runToSuccess(c.applyTopology(topology))
			holder.requireUninterrupted()
			for _, signed := range c.chain {
				if warnings := signed.Map.ListWarnings(); len(warnings) > 0 {
					t.Fatalf("version %d has the warnings %v", signed.Map.Version, warnings)
				}
			}
			head := c.getHead()
			members := slices.DeleteFunc(slices.Clone(head.Acceptors), func(a placement.Acceptor) bool { return !head.IsCellMember(a.ID) })
			if len(members) != test.memberCount || head.Version < 4 {
				t.Errorf("version %d has %d members, expected %d after at least one wave", head.Version, len(members), test.memberCount)
			}
		})
	}
}
