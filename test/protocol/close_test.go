package protocol

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
)

// closeServer does what Client.Close does.
func (c *cell) closeServer(server *testbed.Server) {
	server.Submit(server.Engine.AnnounceClose)
	c.RunFor(10 * time.Millisecond)
	server.Stop()
}

func TestCloseWithdrawsAllStandbys(t *testing.T) {
	const volumeCount = 500
	runOnCells(t, func(c *cell) {
		holders := acquireVolumes(c.a, 0, volumeCount)
		c.RunFor(leaseDuration)
		standbys := acquireVolumes(c.b, 0, volumeCount)
		c.RunFor(leaseDuration)
		if slices.ContainsFunc(holders, func(holder *testbed.Claim) bool { return !holder.HasStandby() }) {
			c.t.Fatal("HasStandby() = false before the close")
		}
		// These withdrawals arrive after the announcement, and before the sweeper has removed their waiters.
		withdrawals := c.Block(from(c.b), withKind(wire.KindRelease))
		for _, standby := range standbys[:10] {
			standby.Release()
		}
		withdrawals.WaitForMatch(time.Second)
		c.closeServer(c.b)
		withdrawals.Deliver()
		c.RunUntilTrue("no lease has a standby", renewInterval+time.Second, func() bool {
			return !slices.ContainsFunc(holders, (*testbed.Claim).HasStandby)
		})
	})
}

func TestCloseReleasesNoLeaseAndPermitsExitReport(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		standby := c.b.Acquire(volume)
		c.closeServer(c.a)
		c.RunFor(2 * time.Second)
		if standby.IsHeld() {
			c.t.Fatal("b holds the lease before its expiry")
		}
		c.stopAndReportExit(c.a, holder)
		c.RunUntilTrue("b holds", exitFailoverTimeout, standby.IsHeld)
	})
}

func TestStandbyReportOfCrashedMemberIsDropped(t *testing.T) {
	for memberIndex := range 3 {
		for _, isStandbyClosed := range []bool{false, true} {
			t.Run(fmt.Sprintf("member=%d,closed=%t", memberIndex, isStandbyClosed), func(t *testing.T) {
				runOnCells(t, func(c *cell) {
					holder := c.holdSteadily()
					c.b.Acquire(volume)
					c.RunUntilTrue("the lease has a standby", leaseDuration, holder.HasStandby)
					c.RunFor(leaseDuration)
					c.Acceptors[memberIndex].Stop()
					if isStandbyClosed {
						c.closeServer(c.b)
					}
					c.RunFor(renewInterval + time.Second)
					if holder.HasStandby() == isStandbyClosed {
						c.t.Fatalf("HasStandby() = %t, expected %t", holder.HasStandby(), !isStandbyClosed)
					}
				})
			})
		}
	}
}

func TestStandbyIsDroppedAlthoughOneMemberMissedClose(t *testing.T) {
	var failure error
	for memberIndex := range 3 {
		c := newCell(t)
		holder := c.holdSteadily()
		c.b.Acquire(volume)
		c.RunFor(leaseDuration)
		c.Block(from(c.b), to(c.Acceptors[memberIndex]))
		c.closeServer(c.b)
		c.RunFor(renewInterval + time.Second)
		if holder.HasStandby() {
			failure = errors.Join(failure, fmt.Errorf("HasStandby() = true after member %d missed the close", memberIndex))
		}
		c.RunUntilTrue("the standby's session times out", 4*leaseDuration, func() bool { return !holder.HasStandby() })
	}
	if failure != nil {
		t.Fatal(failure)
	}
}

// Two members deny the standby, two are down, and one has missed the close.
func TestMissedCloseIsDetectedWithoutDenyingMajority(t *testing.T) {
	for memberIndex := range 5 {
		c := newCellOfFive(t)
		holder := c.holdSteadily()
		c.b.Acquire(volume)
		c.RunUntilTrue("the lease has a standby", time.Second, holder.HasStandby)
		c.Acceptors[(memberIndex+1)%5].Stop()
		c.Acceptors[(memberIndex+2)%5].Stop()
		c.RunFor(leaseDuration)
		c.Block(from(c.b), to(c.Acceptors[memberIndex]))
		c.closeServer(c.b)
		c.RunUntilTrue("the lease has no standby", renewInterval+2*time.Second, func() bool { return !holder.HasStandby() })
		c.AddServer("c").Acquire(volume)
		c.RunUntilTrue("the lease has a new standby", renewInterval+time.Second, holder.HasStandby)
	}
}

// The majorities of the holder and the standby share one member. The last reports of the other four deny the standby.
func TestStandbyOfOtherMajorityIsReported(t *testing.T) {
	for memberIndex := range 5 {
		c := newCellOfFive(t)
		holder := c.holdSteadily()
		for offset := range 2 {
			c.Block(testbed.MatchNode(c.a), testbed.MatchNode(c.Acceptors[(memberIndex+offset)%5]))
			c.Block(testbed.MatchNode(c.b), testbed.MatchNode(c.Acceptors[(memberIndex+offset+2)%5]))
		}
		c.b.Acquire(volume)
		c.RunFor(leaseDuration)
		if !holder.HasStandby() {
			t.Errorf("HasStandby() = false with memberIndex %d, expected true", memberIndex)
		}
	}
}
