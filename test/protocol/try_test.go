package protocol

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/clientengine"
	"github.com/jinhae-cloud/volease/internal/engine/proposer"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

func TestTryWaitsForReleaseOfInvalidatedTerm(t *testing.T) {
	c := newCell(t)
	holder := c.holdSteadily()
	holder.Invalidate()
	try := c.a.StartTry(volume)
	holder.Release()
	c.RunUntilTrue("the try holds", time.Second, try.IsHeld)
}

func TestTryInJointCellWithoutNewMajorityFindsHolder(t *testing.T) {
	c := newCell(t)
	c.holdSteadily()
	topology := placement.Topology{CellSize: 3, CellsPerPod: 1, Acceptors: slices.Clone(c.Map.Acceptors)}
	for index := range topology.Acceptors {
		topology.Acceptors[index].Name += "-new"
		topology.Acceptors[index].Address = netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 9, 0, byte(index)}), 7000)
	}
	target, _, err := placement.BuildMap(topology, c.Map.ClusterID)
	if err != nil {
		t.Fatal(err)
	}
	joint, err := c.Map.DeriveNext(func(next *placement.Map) {
		next.Acceptors = append(next.Acceptors, target.Acceptors...)
		next.Cells[0].NextMembers = target.Cells[0].Members
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, acceptor := range c.Acceptors {
		acceptor.Engine.Configure(joint, func(placement.CellID) bool { return true })
	}
	rival := c.AddServer("rival", func(config *clientengine.Config) { config.Map = joint })
	if try := rival.Try(volume); try.EndReason != proposer.EndHeldElsewhere {
		t.Errorf("the try has token %d and end reason %d, expected EndHeldElsewhere", try.Token(), try.EndReason)
	}
}

// The rival reaches one member with the holder's record and one without, so its try is undecided until its timeout.
func TestTryBesideOtherPartitionReportsHolder(t *testing.T) {
	for delay := 5 * time.Millisecond; delay <= 50*time.Millisecond; delay += time.Millisecond {
		c := newCell(t)
		c.Block(from(c.a), to(c.Acceptors[2]))
		c.Block(from(c.b), to(c.Acceptors[0]))
		c.delayLinks(c.b, delay)
		c.holdSteadily()
		if try := c.b.Try(volume); try.EndReason != proposer.EndHeldElsewhere {
			t.Errorf("with a delay of %s the try has end reason %d, expected EndHeldElsewhere", delay, try.EndReason)
		}
	}
}
