package protocol

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
)

// splitMembers returns the active majority of a healthy cell of three, and the member in reserve (R12).
func (c *cell) splitMembers() ([]*testbed.Acceptor, *testbed.Acceptor) {
	var preferred []*testbed.Acceptor
	for _, id := range c.Map.ListPreferredMembers(volume.Cell) {
		description, _ := c.Map.FindAcceptor(id)
		index := slices.IndexFunc(c.Acceptors, func(a *testbed.Acceptor) bool { return a.Address() == description.Address })
		preferred = append(preferred, c.Acceptors[index])
	}
	return preferred[:2], preferred[2]
}

// startBurst makes every member give so many promises that the reserves stop taking part.
func (c *cell) startBurst() {
	acquireRange(c.AddServer("busy"), 1, 100)
	c.RunFor(10 * time.Millisecond)
}

func TestReserveTakesPartWithoutBurst(t *testing.T) {
	runOnCells(t, func(c *cell) {
		active, _ := c.splitMembers()
		holder := c.holdSteadily()
		standby := c.addStandby(c.b, 0)
		c.Block(involving(c.a), involving(active[0]))
		c.Block(involving(c.b), involving(active[1]))
		holder.Release()
		c.RunUntilTrue("b holds", timing.ReviewInterval+promptHandover, standby.IsHeld)
	})
}

func TestReserveTakesNoPartInHandoverAndThenGetsTerm(t *testing.T) {
	runOnCells(t, func(c *cell) {
		_, reserve := c.splitMembers()
		holder := c.holdSteadily()
		standby := c.addStandby(c.b, 0)
		exchanged := c.Capture(involving(c.b), involving(reserve), withKind(wire.KindPromise, wire.KindPropose),
			func(packet testbed.Packet) bool { return !withKind(wire.KindHeartbeat)(packet) })
		c.startBurst()
		holder.Release()
		c.RunUntilTrue("b holds", promptHandover, standby.IsHeld)
		if len(exchanged.Packets) != 0 {
			c.t.Errorf("b and the reserve exchanged %d datagrams, expected 0", len(exchanged.Packets))
		}
		c.RunUntilTrue("all members have the term", renewInterval+time.Second, func() bool { return reserve.Inspect(volume).Holder == "b" })
	})
}

func TestReserveReplacesActiveMemberThatDoesNotPromise(t *testing.T) {
	runOnCells(t, func(c *cell) {
		active, _ := c.splitMembers()
		holder := c.holdSteadily()
		standby := c.addStandby(c.b, 0)
		active[0].Stop()
		c.startBurst()
		holder.Release()
		c.RunUntilTrue("b holds", timing.ReviewInterval+promptHandover, standby.IsHeld)
	})
}

func TestReserveReplacesActiveMemberThatDoesNotAccept(t *testing.T) {
	runOnCells(t, func(c *cell) {
		active, _ := c.splitMembers()
		holder := c.holdSteadily()
		standby := c.addStandby(c.b, 0)
		c.Block(from(c.b), to(active[0]))
		c.startBurst()
		holder.Release()
		c.RunUntilTrue("b holds", timing.ReviewInterval+promptHandover, standby.IsHeld)
	})
}

func TestSilentMemberLeavesActiveMajority(t *testing.T) {
	runOnCells(t, func(c *cell) {
		active, _ := c.splitMembers()
		holder := c.holdSteadily()
		standby := c.addStandby(c.b, 0)
		active[0].Stop()
		c.RunFor(renewInterval + time.Second)
		c.startBurst()
		holder.Release()
		c.RunUntilTrue("b holds", promptHandover, standby.IsHeld)
	})
}
