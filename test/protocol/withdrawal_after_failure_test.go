package protocol

import (
	"fmt"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

func TestWithdrawalKeepsFailureOfUnacknowledgedRelease(t *testing.T) {
	t.Parallel()
	c, _ := newMonitoredCell(t)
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
	c.runExpiryChecks(c.Acceptors, 2*leaseDuration)
	var err error
	for index, member := range c.Acceptors {
		if expiredCount, vacantCount := countExpirations(member); expiredCount != 1 || vacantCount != 1 {
			err = fmt.Errorf("acceptor %d counts %d expired and %d vacant, expected 1 and 1", index, expiredCount, vacantCount)
		}
	}
	testenv.ExpectFailure(t, 397, err)
}
