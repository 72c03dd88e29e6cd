package protocol

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/proposer"
)

// Bug 361: two suspended terms resume at a holder that can send but not receive, the one with more time left first.
func TestResumedTermDoesNotInheritLaterExpiry(t *testing.T) {
	const keepAliveInterval = 100 * time.Millisecond
	runOnCells(t, func(c *cell) {
		setTimeout := func(claim *proposer.Claim) { claim.KeepAliveTimeout = 5 * keepAliveInterval }
		runWithKeepAlives := func(duration time.Duration, claims ...*testbed.Claim) {
			for range duration / keepAliveInterval {
				for _, claim := range claims {
					claim.KeepAlive(c.a.Host().Now())
				}
				c.RunFor(keepAliveInterval)
			}
		}
		shortTerm, longTerm := c.a.Hold(volume, setTimeout), c.a.Hold(testbed.MakeVolume(7), setTimeout)
		standby := c.b.Acquire(volume)
		runWithKeepAlives(leaseDuration, shortTerm, longTerm)
		runWithKeepAlives(2*renewInterval, longTerm)
		c.RunFor(shortTerm.GetReferenceDeadline() - c.Now() - 7*keepAliveInterval)
		c.Block(to(c.a))
		runWithKeepAlives(2*keepAliveInterval, longTerm)
		runWithKeepAlives(4*keepAliveInterval, shortTerm, longTerm)
		c.requireHeld(shortTerm, longTerm)
		c.Block(from(c.a))
		c.requireTakeover(shortTerm, standby)
	})
}
