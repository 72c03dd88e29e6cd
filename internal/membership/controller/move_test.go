package controller

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"strings"
	"testing"

	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// buildFullMap returns a map of 8 pods that has room for spareCount further cells, which is 0 or 4.
func buildFullMap(t *testing.T, spareCount int) *placement.Map {
	t.Helper()
	topology := placement.Topology{CellSize: 3, CellsPerPod: 2048 + spareCount/4*3, CellsPerPodPair: 4096 - spareCount/4}
	for index := range 24 {
		address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(index + 1)}), 7400)
		topology.Acceptors = append(topology.Acceptors, placement.Acceptor{Name: fmt.Sprint("a", index), Address: address, Location: fmt.Sprintf("p%d/r%d", index/3, index%3)})
	}
	m, _, err := placement.BuildFirstMap(topology, placement.ClusterID{1}, placement.DeriveSigner(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))))
	if err != nil {
		t.Fatal(err)
	}
	return m
}

// unreachableEnvironment fails every request to the acceptors.
type unreachableEnvironment struct{ Environment }

func (unreachableEnvironment) Send([]placement.Acceptor, consensus.Request, func(consensus.Reply) bool) error {
	return net.ErrClosed
}

// listVolumesOfDistinctCells returns volumes of the pod p0.
func listVolumesOfDistinctCells(count int) (volumes []placement.VolumeRef) {
	for index := range count {
		volumes = append(volumes, placement.VolumeRef{Key: placement.VolumeKey{byte(index)}, Cell: placement.CellID(index)})
	}
	return volumes
}

// Bug 1135.
func TestMoveUsesOnlyTransitCellsThatFitInMap(t *testing.T) {
	t.Parallel()
	m, err := deriveMoves(buildFullMap(t, 4), listVolumesOfDistinctCells(6), []string{"p1/r0"})
	if err != nil {
		t.Fatal(err)
	}
	observation := Observation{
		Reports:          map[placement.MemberID]Report{},
		IsReady:          func(placement.MemberID, placement.CellID) bool { return true },
		HoldersFollowMap: func(placement.CellID) bool { return true },
	}
	m, err = m.DeriveNext(func(next *placement.Map) {
		for _, acceptor := range m.Acceptors {
			observation.Reports[acceptor.ID] = Report{}
			enrolDirectory(next, acceptor.ID, placement.DirectoryID{byte(acceptor.ID)})
		}
	})
	for _, expectedCount := range []int{4, 0} {
		if err != nil {
			t.Fatal(err)
		}
		s := &step{view: &view{Observation: observation, m: m}, memory: &memory{plan: m}, blockers: map[placement.MemberID]string{}}
		selected, _ := s.rebindVolumes()
		if (selected == nil) != (expectedCount == 0) || selected != nil && selected.cellCount != expectedCount {
			t.Fatalf("rebindVolumes = %+v with %d cells, expected a change of %d cells", selected, len(m.Cells), expectedCount)
		}
		if selected != nil {
			m, err = m.DeriveNext(selected.edit)
		}
	}
}

func TestMoveIsRefusedWithoutRoomForTransitCell(t *testing.T) {
	t.Parallel()
	m, err := buildFullMap(t, 0).DeriveNext(func(next *placement.Map) {
		for _, acceptor := range next.Acceptors {
			enrolDirectory(next, acceptor.ID, placement.DirectoryID{byte(acceptor.ID)})
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	signingKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	signed := placement.SignedMap{Map: m, Document: placement.SignMap(m, signingKey)}
	c := New(Config{Environment: unreachableEnvironment{}, SigningKey: signingKey, Random: rand.New(rand.NewPCG(1, 0)), Map: signed})
	if err := c.DeclareMoves(listVolumesOfDistinctCells(1), []string{"p1/r0"}); err == nil || !strings.Contains(err.Error(), "transit cell") {
		t.Errorf("DeclareMoves = %v, expected an error about the transit cell", err)
	}
}
