package protocol

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/transport"
	"github.com/jinhae-cloud/volease/internal/wire"
)

func TestSuccessorNotifiesStandbyThatOnlyItsPredecessorKnew(t *testing.T) {
	c := newRankedCell(t)
	c.Block(from(c.a), func(p testbed.Packet) bool { return p.To != c.b.Address() })
	c.holder.Release()
	c.RunUntilTrue("b holds", promptHandover, c.first.IsHeld)
	c.first.Release()
	c.RunUntilTrue("third holds", promptHandover, c.second.IsHeld)
}

func TestStandbysAreNotSentToServerThatCannotDecodeThem(t *testing.T) {
	c := newRankedCell(t)
	old := c.AddPeer("old")
	header := wire.Header{Class: transport.ClassLookup, Receiver: wire.GetNodeID(c.holder.GetBallot().Owner)}
	old.Exchange(c.a.Address(), header, wire.Entry{Kind: wire.KindConfirm, Flags: wire.FlagStandby, Key: volume.Key, Counter: 1, Value: 2})
	notices, lists := c.Capture(to(old), withKind(wire.KindNotice)), c.Capture(to(old), withKind(wire.KindStandbys))
	c.holder.Release()
	if c.RunFor(time.Second); len(notices.Packets) == 0 || len(lists.Packets) > 0 {
		t.Errorf("the standby got %d notices and %d lists of standbys, expected a notice and no list", len(notices.Packets), len(lists.Packets))
	}
}

// The second standby is busy with other volumes, and its tick may come after the successor's release.
func TestLaterStandbyFindsSuccessorOfUnrenewedTerm(t *testing.T) {
	for step := range 12 {
		c := newCellOfFive(t)
		second := c.AddServer("second")
		c.RunFor(time.Duration(step) * renewInterval / 12)
		c.Block(from(c.a), withKind(wire.KindRenew))
		c.a.Hold(volume)
		first := c.b.Acquire(volume)
		c.RunFor(10 * time.Millisecond)
		for index := range 20 {
			second.Acquire(testbed.MakeVolume(100 + index))
		}
		later := second.Acquire(volume)
		c.RunFor(20 * time.Millisecond)
		c.a.Stop()
		c.RunUntilTrue("b holds", 2*leaseDuration, first.IsHeld)
		first.Release()
		c.RunUntilTrue("second holds", time.Second, later.IsHeld)
	}
}
