package protocol

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/proposer"
)

func TestPublicationDoesNotRenewHungTermOfItsGroup(t *testing.T) {
	const keepAliveTimeout = 500 * time.Millisecond
	runOnCells(t, func(c *cell) {
		otherVolume := testbed.MakeVolume(1)
		publisher := acquireAsReplica(c.a, paxoslease.Candidate{Generation: firstGeneration, IsSoleCopy: true})
		hung := c.a.Hold(otherVolume, func(claim *proposer.Claim) { claim.KeepAliveTimeout = keepAliveTimeout })
		standby := c.b.Acquire(otherVolume)
		earliestHang := c.Now() + 2*leaseDuration
		c.RunUntilTrue("a tick has renewed the group", 3*leaseDuration, func() bool {
			hung.KeepAlive(c.a.Host().Now())
			return c.Now() > earliestHang && hung.GetReferenceDeadline()-c.Now() > leaseDuration*97/100
		})
		c.RunFor(4 * keepAliveTimeout)
		deadline := hung.GetReferenceDeadline()
		c.advanceGeneration(publisher)
		c.RunUntilTrue("the standby holds", leaseDuration+grantTimeout, standby.IsHeld)
		if lag := standby.GrantedAt - deadline; lag > keepAliveTimeout {
			c.t.Errorf("the standby won %s after the hung term's deadline, expected at most %s", lag, keepAliveTimeout)
		}
		c.requireHeld(publisher.Claim)
	})
}
