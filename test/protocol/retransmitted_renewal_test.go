package protocol

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/clientengine"
)

// runWithKeepAlives runs for duration, with keep-alives for the server c.a and for claims.
func (c *cell) runWithKeepAlives(duration time.Duration, claims ...*testbed.Claim) {
	for range duration / workerInterval {
		c.a.Engine.KeepAlive(c.a.Host().Now())
		c.runWithWorkerKeepAlives(workerInterval, claims...)
	}
}

// checkTakeoverOfResumedTerm resumes two terms together at a server that receives nothing for lossDuration, and abandons the
// shorter one just before its deadline. It returns an error if the takeover of that term misses P4.
func (c *cell) checkTakeoverOfResumedTerm(lossDuration time.Duration) error {
	c.a = c.AddServer("c", func(config *clientengine.Config) { config.KeepAliveTimeout = 5 * workerInterval })
	c.runWithKeepAlives(workerInterval)
	shortTerm, longTerm := c.a.Hold(volume, setWorkerTimeout), c.a.Hold(testbed.MakeVolume(7), setWorkerTimeout)
	standby := c.b.Acquire(volume)
	c.runWithKeepAlives(leaseDuration, shortTerm, longTerm)
	for shortTerm.GetReferenceDeadline()-c.Now() > 9*workerInterval {
		c.runWithKeepAlives(workerInterval, longTerm)
	}
	c.runWithWorkerKeepAlives(6*workerInterval, longTerm) // The server's keep-alive lapses, so both terms resume together.
	replies := c.Block(to(c.a))
	if lossDuration == 0 {
		replies.Remove()
	}
	c.runWithKeepAlives(workerInterval, shortTerm, longTerm)
	c.requireHeld(shortTerm, longTerm)
	shortTerm.Abandon()
	if lossDuration > 0 {
		c.runWithKeepAlives(lossDuration-workerInterval, longTerm)
		replies.Remove()
	}
	c.runWithKeepAlives(leaseDuration, longTerm)
	c.requireHeld(longTerm)
	c.RunUntilTrue("the standby holds", leaseDuration, standby.IsHeld)
	return c.checkGrantDelay([]*testbed.Claim{standby}, shortTerm.GetReferenceDeadline(), grantTimeout, leaseDuration)
}

func TestRetransmissionsDoNotExtendAbandonedTerm(t *testing.T) {
	runOnCells(t, func(c *cell) {
		if err := c.checkTakeoverOfResumedTerm(3 * time.Second); err != nil {
			c.t.Error(err)
		}
	})
}

// The control for bug 427.
func TestTakeoverOfResumedTermIsTimelyWithoutPacketLoss(t *testing.T) {
	runOnCells(t, func(c *cell) {
		if err := c.checkTakeoverOfResumedTerm(0); err != nil {
			c.t.Fatal(err)
		}
	})
}
