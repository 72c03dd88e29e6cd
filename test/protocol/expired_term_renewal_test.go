package protocol

import (
	"testing"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/clientengine"
)

// checkTakeoverOfExpiredTerm resumes a nearly expired term together with longTermCount longer ones, at a server that receives
// nothing from then on. It returns an error if the takeover of the short term misses P4.
func (c *cell) checkTakeoverOfExpiredTerm(longTermCount int) error {
	c.a = c.AddServer("c", func(config *clientengine.Config) { config.KeepAliveTimeout = 5 * workerInterval })
	c.runWithKeepAlives(workerInterval)
	var terms []*testbed.Claim
	for index := range 1 + longTermCount {
		terms = append(terms, c.a.Acquire(testbed.MakeVolume(index), setWorkerTimeout))
	}
	shortTerm, longTerms := terms[0], terms[1:]
	c.runWithKeepAlives(leaseDuration, terms...)
	standby := c.b.Acquire(testbed.MakeVolume(0))
	for shortTerm.GetReferenceDeadline()-c.Now() > 9*workerInterval {
		c.runWithKeepAlives(workerInterval, longTerms...)
	}
	c.runWithWorkerKeepAlives(6*workerInterval, longTerms...) // The server's keep-alive lapses, so all terms resume together.
	c.Block(to(c.a))
	c.runWithKeepAlives(workerInterval, terms...)
	c.requireHeld(terms...)
	c.runWithKeepAlives(leaseDuration, terms...)
	c.RunUntilTrue("the standby holds", leaseDuration, standby.IsHeld)
	return c.checkGrantDelay([]*testbed.Claim{standby}, shortTerm.GetReferenceDeadline(), grantTimeout, leaseDuration)
}

func TestExpiredTermDoesNotInheritLongExpiry(t *testing.T) {
	runOnCells(t, func(c *cell) {
		if err := c.checkTakeoverOfExpiredTerm(300); err != nil {
			c.t.Error(err)
		}
	})
}

// The control for bug 434.
func TestTakeoverOfExpiredTermIsTimelyWithOneLongTerm(t *testing.T) {
	runOnCells(t, func(c *cell) {
		if err := c.checkTakeoverOfExpiredTerm(1); err != nil {
			c.t.Fatal(err)
		}
	})
}
