package protocol

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/clientengine"
	"github.com/jinhae-cloud/volease/internal/engine/proposer"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// workerInterval is the time between two KeepAlive calls for a claim.
const workerInterval = 100 * time.Millisecond

func setWorkerTimeout(claim *proposer.Claim) { claim.KeepAliveTimeout = 5 * workerInterval }

func (c *cell) runWithWorkerKeepAlives(duration time.Duration, claims ...*testbed.Claim) {
	for range duration / workerInterval {
		for _, claim := range claims {
			claim.KeepAlive(c.a.Host().Now())
		}
		c.RunFor(workerInterval)
	}
}

// Bug 361: two suspended terms resume at a holder that can send but not receive, the one with more time left first.
func TestResumedTermDoesNotInheritLaterExpiry(t *testing.T) {
	runOnCells(t, func(c *cell) {
		shortTerm, longTerm := c.a.Hold(volume, setWorkerTimeout), c.a.Hold(testbed.MakeVolume(7), setWorkerTimeout)
		standby := c.b.Acquire(volume)
		c.runWithWorkerKeepAlives(leaseDuration, shortTerm, longTerm)
		c.runWithWorkerKeepAlives(2*renewInterval, longTerm)
		c.RunFor(shortTerm.GetReferenceDeadline() - c.Now() - 7*workerInterval)
		c.Block(to(c.a))
		c.runWithWorkerKeepAlives(2*workerInterval, longTerm)
		c.runWithWorkerKeepAlives(4*workerInterval, shortTerm, longTerm)
		c.requireHeld(shortTerm, longTerm)
		c.Block(from(c.a))
		c.requireTakeover(shortTerm, standby)
	})
}

// Bug 401: two suspended terms resume in one merged group, in either order, and the one with less time left is abandoned.
func TestAbandonedTermDoesNotInheritLaterExpiry(t *testing.T) {
	for shortIndex := range 2 {
		runOnCells(t, func(c *cell) {
			c.a = c.AddServer("c", func(config *clientengine.Config) { config.KeepAliveTimeout = 5 * workerInterval })
			runWithKeepAlives := func(duration time.Duration, claims ...*testbed.Claim) {
				for range duration / workerInterval {
					c.a.Engine.KeepAlive(c.a.Host().Now())
					c.runWithWorkerKeepAlives(workerInterval, claims...)
				}
			}
			runWithKeepAlives(workerInterval)
			volumes := []placement.VolumeRef{volume, testbed.MakeVolume(7)}
			terms := []*testbed.Claim{c.a.Hold(volumes[0], setWorkerTimeout), c.a.Hold(volumes[1], setWorkerTimeout)}
			shortTerm, longTerm := terms[shortIndex], terms[1-shortIndex]
			standby := c.b.Acquire(volumes[shortIndex])
			runWithKeepAlives(leaseDuration, terms...)
			for shortTerm.GetReferenceDeadline()-c.Now() > renewInterval {
				runWithKeepAlives(workerInterval, longTerm)
			}
			c.runWithWorkerKeepAlives(time.Second, terms...) // The server's keep-alive lapses, so both terms resume together.
			replies := c.Block(to(c.a))
			runWithKeepAlives(2*workerInterval, terms...)
			c.requireHeld(terms...)
			shortTerm.Abandon()
			runWithKeepAlives(time.Second, longTerm)
			replies.Remove()
			runWithKeepAlives(leaseDuration, longTerm)
			c.requireHeld(longTerm)
			c.requireTakeover(shortTerm, standby)
		})
	}
}
