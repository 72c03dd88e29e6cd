package proposer_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/clientengine"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

func TestSilentCellReportTellsWhetherOtherAcceptorsAnswer(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		bed := testbed.New(t, 3, placement.Timing{})
		topology := placement.Topology{CellSize: 3, CellsPerPod: 1}
		for _, acceptor := range bed.Map.Acceptors {
			topology.Acceptors = append(topology.Acceptors,
				placement.Acceptor{Name: acceptor.Name, Address: acceptor.Address, Location: "p0/" + acceptor.Location},
				placement.Acceptor{Name: "absent-" + acceptor.Name, Address: netip.AddrPortFrom(acceptor.Address.Addr(), 8000), Location: "p1/" + acceptor.Location})
		}
		twoPods, _, err := placement.BuildMap(topology, bed.Map.ClusterID)
		if err != nil {
			t.Fatal(err)
		}
		unreachable := testbed.MakeVolume(1)
		for _, home := range twoPods.Homes {
			if len(home.Pods) == 1 && home.Pods[0] == "p1" {
				unreachable.Cell = home.FirstCell
			}
		}
		reportCounts := map[bool]int{}
		a := bed.AddServer("a", func(config *clientengine.Config) {
			config.Map, config.OnSilentCell = twoPods, func(isInformed bool) { reportCounts[isInformed]++ }
		})
		held := a.Acquire(testVolume)
		a.Acquire(unreachable)
		bed.RunFor(30 * time.Second)
		if !held.IsHeld() || reportCounts[true] == 0 || reportCounts[false] != 0 {
			t.Fatalf("held.IsHeld() = %t, reports by isInformed = %v, expected only informed ones", held.IsHeld(), reportCounts)
		}
		for _, acceptor := range bed.Acceptors {
			acceptor.Stop()
		}
		bed.RunUntilTrue("a report is not informed", 5*time.Second, func() bool { return reportCounts[false] > 0 })
	})
}
