package protocol

import (
	"testing"
	"time"
)

// Bug 362: one member misses a withdrawal, the standby registers again at all, and later the holder is partitioned.
func TestNewRegistrationEndsStandbyDispute(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		standby := c.b.Acquire(volume)
		c.RunFor(leaseDuration)
		partition := c.Block(from(c.b), to(c.Acceptors[0]))
		standby.Release()
		c.RunFor(renewInterval + time.Second)
		c.b.Acquire(volume)
		partition.Remove()
		c.RunFor(leaseDuration)
		c.waitForRenewal(holder)
		c.Block(involving(c.a))
		c.RunFor(leaseDuration - time.Second)
		c.requireHeld(holder)
		if !holder.HasStandby() {
			c.t.Fatal("HasStandby() = false although all members have reported the standby, expected true")
		}
	})
}
