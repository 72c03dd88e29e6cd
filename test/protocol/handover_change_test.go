package protocol

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// The members and the releaser have a new configuration of the cell 300 ms before the standby.
func TestReleaserYieldsToStandbyThatFetchesMap(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		c := newCellOfFive(t)
		holder := c.holdSteadily()
		standby := c.addStandby(c.b, 1)
		c.configureAcceptors(func(edited *placement.Map) { edited.Cells[0].NextMembers = edited.Cells[0].Members[:3] })
		c.adoptMap(c.a)
		holder.Release()
		c.a.Acquire(volume)
		c.RunFor(300 * time.Millisecond)
		c.adoptMap(c.b)
		c.RunUntilTrue("b holds", promptHandover, standby.IsHeld)
	})
}

func TestReleaserWinsAgainIfStandbyCannotFetchMap(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		c := newCellOfFive(t)
		holder := c.holdSteadily()
		c.addStandby(c.b, 1)
		c.configureAcceptors(func(edited *placement.Map) { edited.Cells[0].NextMembers = edited.Cells[0].Members[:3] })
		c.adoptMap(c.a)
		holder.Release()
		c.RunUntilTrue("a holds", time.Second, c.a.Acquire(volume).IsHeld)
	})
}
