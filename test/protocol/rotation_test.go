package protocol

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/wire"
)

func newCellOfFive(t *testing.T) *cell {
	t.Helper()
	bed := testbed.New(t, 5, placement.Timing{})
	return &cell{Testbed: bed, t: t, a: bed.AddServer("a"), b: bed.AddServer("b")}
}

// countGroupRenewals runs for tickCount renewal intervals.
func (c *cell) countGroupRenewals(tickCount int) int {
	renewals := c.Capture(from(c.a), withKind(wire.KindRenewGroup))
	defer renewals.Remove()
	c.RunFor(time.Duration(tickCount) * renewInterval)
	return len(renewals.Packets)
}

func TestTickRenewsAtMajorityAndKeepsEveryRecordLive(t *testing.T) {
	c := newCellOfFive(t)
	holder := c.holdSteadily()
	for tick := range 10 {
		if count := c.countGroupRenewals(1); count != 3 {
			t.Fatalf("tick %d sent %d group renewals, expected 3", tick, count)
		}
		for index, acceptor := range c.Acceptors {
			if timeLeft := acceptor.Inspect(volume).TimeLeft; timeLeft < renewInterval {
				t.Fatalf("after tick %d, the record of acceptor %d has %s left, expected at least %s", tick, index, timeLeft, renewInterval)
			}
		}
	}
	c.requireHeld(holder)
}

func TestRecordsOfOneTickExpireTogether(t *testing.T) {
	c := newCellOfFive(t)
	c.waitForRenewal(c.holdSteadily())
	var timesLeft []time.Duration
	for _, acceptor := range c.Acceptors {
		timesLeft = append(timesLeft, acceptor.Inspect(volume).TimeLeft)
	}
	if slices.Sort(timesLeft); timesLeft[4]-timesLeft[2] > time.Millisecond {
		t.Errorf("the records have %v left, expected the last three within 1ms", timesLeft)
	}
}

func TestRenewalFallsBackToSkippedMembers(t *testing.T) {
	for first := range 5 {
		for second := range first {
			c := newCellOfFive(t)
			holder := c.holdSteadily()
			c.waitForRenewal(holder)
			c.Acceptors[first].Stop()
			c.Acceptors[second].Stop()
			for range 20 * lossyTicks {
				if c.RunFor(renewInterval / 10); holder.GetReferenceDeadline()-c.Now() < 6*time.Second {
					t.Fatalf("with acceptors %d and %d stopped, the holder has %s left, expected at least 6s", first, second, holder.GetReferenceDeadline()-c.Now())
				}
			}
		}
	}
}

const lossyTicks = 10

func TestLossSuspendsSkipping(t *testing.T) {
	c := newCellOfFive(t)
	holder := c.holdSteadily()
	lost := c.Block(withKind(wire.KindRenewGroup))
	lost.WaitForMatch(leaseDuration)
	c.RunFor(time.Millisecond)
	lost.Remove()
	c.waitForRenewal(holder)
	if count := c.countGroupRenewals(lossyTicks - 1); count != 5*(lossyTicks-1) {
		t.Errorf("%d group renewals after a loss, expected %d", count, 5*(lossyTicks-1))
	}
	c.RunFor(2 * renewInterval)
	if count := c.countGroupRenewals(1); count != 3 {
		t.Errorf("%d group renewals once the loss is over, expected 3", count)
	}
}
