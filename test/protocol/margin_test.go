package protocol

import (
	"testing"
	"time"
)

// After an outage a term grows again in steps (R7), so the next outage finds it below its full duration.
func TestRenewalMarginIncludesRepeatedOutages(t *testing.T) {
	runOnCells(t, func(c *cell) {
		const timeLeft = 1700 * time.Millisecond
		holder := c.holdSteadily()
		for range 15 {
			cut := c.Block(from(c.a))
			c.RunFor(holder.GetReferenceDeadline() - c.Now() - timeLeft)
			cut.Remove()
			c.waitForRenewal(holder)
		}
		c.requireHeld(holder)
		lateCount := 0
		for _, acceptor := range c.Acceptors {
			if margin := acceptor.GetStatus().MinRenewalMargin; margin > 0 && margin < renewInterval {
				lateCount++
			}
		}
		if lateCount < 2 {
			c.t.Errorf("%d acceptors report a margin below %s, expected a majority", lateCount, renewInterval)
		}
	})
}
