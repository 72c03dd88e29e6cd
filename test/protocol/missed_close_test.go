package protocol

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
)

// holdAfterMissedClose returns a term of a whose standby has closed, which the member at memberIndex has missed.
func (c *cell) holdAfterMissedClose(memberIndex int) *testbed.Claim {
	holder := c.holdSteadily()
	c.b.Acquire(volume)
	c.RunFor(leaseDuration)
	c.Block(from(c.b), to(c.Acceptors[memberIndex]))
	c.closeServer(c.b)
	c.RunFor(renewInterval + time.Second)
	return holder
}

// checkNoStandby returns an error if holder reports a standby within duration.
func (c *cell) checkNoStandby(holder *testbed.Claim, duration time.Duration) error {
	for deadline := c.Now() + duration; c.Now() < deadline; c.RunFor(10 * time.Millisecond) {
		if holder.HasStandby() {
			return fmt.Errorf("HasStandby() = true at %s, expected false", c.Now())
		}
	}
	return nil
}

// Bug 363.
func TestClosedStandbyDoesNotReturnAfterMemberFailure(t *testing.T) {
	for memberIndex := range 3 {
		for _, isRestart := range []bool{false, true} {
			c := newCell(t)
			holder := c.holdAfterMissedClose(memberIndex)
			if failed := c.Acceptors[(memberIndex+1)%3]; isRestart {
				failed.Restart()
			} else {
				failed.Stop()
			}
			if err := c.checkNoStandby(holder, 2*leaseDuration); err != nil {
				t.Errorf("memberIndex %d, isRestart %t: %v", memberIndex, isRestart, err)
			}
		}
	}
}

// takeOverAfterMissedClose returns a new term at which one member reports a closed standby, one denies it and one is down.
func (c *cell) takeOverAfterMissedClose(memberIndex int) *testbed.Claim {
	c.Acceptors[(memberIndex+1)%3].Stop()
	holder := c.holdAfterMissedClose(memberIndex)
	successor := c.AddServer("c").Acquire(volume)
	c.RunFor(time.Second)
	holder.Release()
	c.RunUntilTrue("the successor holds", grantTimeout, successor.IsHeld)
	return successor
}

func TestNewTermChecksDisputedStandby(t *testing.T) {
	var errs []error
	for memberIndex := range 3 {
		c := newCell(t)
		successor := c.takeOverAfterMissedClose(memberIndex)
		c.RunFor(renewInterval + time.Second)
		errs = append(errs, c.checkNoStandby(successor, leaseDuration))
		c.RunUntilTrue("the standby's session times out", 3*leaseDuration, func() bool { return !successor.HasStandby() })
	}
	if err := errors.Join(errs...); err != nil {
		t.Error(err)
	}
}

func TestNewTermNeverReportsClosedStandby(t *testing.T) {
	c := newCell(t)
	if err := c.checkNoStandby(c.takeOverAfterMissedClose(0), leaseDuration); err != nil {
		t.Error(err)
	}
}

// Bug 400: the new holder and a live standby reach different majorities, and the answers to standby checks are lost.
func TestNewTermKeepsReportingLiveStandby(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		third := c.AddServer("c")
		c.Block(involving(third), involving(c.Acceptors[0]))
		c.Block(involving(c.b), involving(c.Acceptors[2]))
		successor := c.b.Acquire(volume)
		third.Acquire(volume, setStandbyRank)
		c.RunFor(leaseDuration)
		c.StripKind(wire.KindStandby)
		holder.Release()
		c.RunUntilTrue("the successor reports a standby", grantTimeout, successor.HasStandby)
		for deadline := c.Now() + leaseDuration; c.Now() < deadline; c.RunFor(10 * time.Millisecond) {
			if !successor.HasStandby() {
				c.t.Fatalf("HasStandby() = false at %s, expected true", c.Now())
			}
		}
	})
}

func TestNewTermReportsStandbyThatReturns(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		successor := c.addStandby(c.b, 0)
		third := c.AddServer("c")
		c.addStandby(third, 1)
		partition := c.Block(involving(third))
		c.RunFor(2 * renewInterval)
		holder.Release()
		c.RunUntilTrue("the successor holds", grantTimeout, successor.IsHeld)
		if err := c.checkNoStandby(successor, renewInterval); err != nil {
			c.t.Fatal(err)
		}
		partition.Remove()
		c.RunUntilTrue("the successor reports the standby", renewInterval, successor.HasStandby)
	})
}
