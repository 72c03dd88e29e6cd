package protocol

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
)

func TestSuccessiveReleasesReachEachStandbyAtOnce(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		c := newRankedCell(t)
		c.holder.Release()
		c.RunUntilTrue("b holds", promptHandover, c.first.IsHeld)
		c.first.Release()
		c.RunUntilTrue("third holds", promptHandover, c.second.IsHeld)
	})
}

// The second standby is busy with other volumes, and its tick may come after the successor's release.
func TestLaterStandbyFindsSuccessorOfUnrenewedTerm(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		for step := range 12 {
			c := newCellOfFive(t)
			second := c.AddServer("second")
			c.RunFor(time.Duration(step) * renewInterval / 12)
			c.Block(from(c.a), isRenewal)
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
	})
}
