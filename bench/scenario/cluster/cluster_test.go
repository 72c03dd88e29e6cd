package cluster

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/jinhae-cloud/volease/bench/scenario"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

func buildCluster(t *testing.T, text string) *Cluster {
	t.Helper()
	parsed, err := scenario.Parse([]byte(text), scenario.Options{})
	if err != nil {
		t.Fatal(err)
	}
	fleet, err := scenario.GenerateFleet(parsed)
	if err != nil {
		t.Fatal(err)
	}
	c, err := New(fleet, func(host int32) netip.AddrPort {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(host + 1)}), 7000)
	})
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func listVolumeCells(t *testing.T, randomCellShare float64) []placement.CellID {
	t.Helper()
	c := buildCluster(t, fmt.Sprintf(`{schema: 1, duration_s: 1, volumes: {count: 1000, random_cell_share: %v},
topology: {zones: [{name: a, pods: [{count: 1, racks: [2, 2, 2, 2, 2]}]}]}}`, randomCellShare))
	var cells []placement.CellID
	for index, volume := range c.fleet.Volumes {
		_, reference, err := c.GenerateVolumeID(int32(index), volume)
		if err != nil {
			t.Fatal(err)
		}
		cells = append(cells, reference.Cell)
	}
	return cells
}

func TestRandomCellShareMovesVolumesOutOfTheirRackPairsCell(t *testing.T) {
	pairCells := listVolumeCells(t, 0)
	// One random cell in 10 is the pair's own.
	for share, expected := range map[float64]int{0.3: 270, 1: 900} {
		movedCount := 0
		for index, cell := range listVolumeCells(t, share) {
			if cell != pairCells[index] {
				movedCount++
			}
		}
		if movedCount < expected-30 || movedCount > expected+30 {
			t.Errorf("share %v moves %d of 1000 volumes, expected about %d", share, movedCount, expected)
		}
	}
}
