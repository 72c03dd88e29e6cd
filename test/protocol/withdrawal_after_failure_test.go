package protocol

import (
	"testing"
	"time"
)

func TestWithdrawalKeepsFailureOfUnacknowledgedRelease(t *testing.T) {
	t.Parallel()
	c := newCellOfFive(t)
	holder := c.holdSteadily()
	loss := c.Block(from(c.a))
	holder.MarkFailed()
	holder.Release()
	standby := c.a.Acquire(volume)
	c.RunFor(time.Millisecond)
	standby.Release()
	c.RunFor(10 * time.Millisecond)
	loss.Remove()
	c.RunFor(time.Second)
	c.RunFor(2 * leaseDuration)
	for index, member := range c.Acceptors {
		if failureCount := countFailures(member); failureCount != 1 {
			t.Errorf("acceptor %d counts %d failures, expected 1", index, failureCount)
		}
	}
}
