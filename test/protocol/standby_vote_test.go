package protocol

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/proposer"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

func (c *cell) adoptMap(server *testbed.Server) {
	clusterMap := c.Map
	server.Submit(func(now clock.Instant) { server.Engine.SetMap(now, clusterMap) })
}

func TestStandbyWithSupersededConfigurationDoesNotConfirm(t *testing.T) {
	c := newCellOfFive(t)
	holder := c.holdSteadily()
	standby := c.addStandby(c.b, 0)
	c.configureAcceptors(func(edited *placement.Map) { edited.Cells[0].NextMembers = edited.Cells[0].Members[:3] })
	c.adoptMap(c.a)
	c.RunFor(renewInterval)
	c.requireTransfer(holder, "b", proposer.ErrNoStandby)
	c.adoptMap(c.b)
	c.requireTransfer(holder, "b", nil)
	c.RunUntilTrue("b holds", promptHandover, standby.IsHeld)
}

func TestStandbyWithOutdatedMapOfUnchangedCellConfirms(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		standby := c.addStandby(c.b, 0)
		c.configureAcceptors(func(edited *placement.Map) { edited.Timing.LeaseDuration -= time.Second })
		c.RunFor(renewInterval)
		c.requireTransfer(holder, "b", nil)
		c.RunUntilTrue("b holds", promptHandover, standby.IsHeld)
	})
}

// The standby reaches three of five members, of which one casts no vote.
func TestStandbyWithoutVotingMajorityDoesNotConfirm(t *testing.T) {
	for name, stopVoting := range map[string]func(*cell){
		"restart wait": func(c *cell) { c.Acceptors[0].Restart() },
		"catch-up":     func(c *cell) { c.Acceptors[0].Engine.Configure(c.Map, func(placement.CellID) bool { return false }) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCellOfFive(t)
			holder := c.holdSteadily()
			standby := c.addStandby(c.b, 0)
			c.Block(from(c.b), to(c.Acceptors[3]))
			c.Block(from(c.b), to(c.Acceptors[4]))
			stopVoting(c)
			c.RunFor(leaseDuration / 2)
			c.requireTransfer(holder, "b", proposer.ErrNoStandby)
			c.Acceptors[0].Engine.Configure(c.Map, func(placement.CellID) bool { return true })
			c.RunFor(leaseDuration)
			c.requireTransfer(holder, "b", nil)
			c.RunUntilTrue("b holds", grantTimeout, standby.IsHeld)
		})
	}
}
