package protocol

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/proposer"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// The standby reaches the member that the holder asks first, and too few of the others.
func TestStandbyWithoutMajorityDoesNotConfirm(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		c.addStandby(c.b, 0)
		for _, acceptor := range c.Acceptors[len(c.Acceptors)/2:] {
			c.Block(from(c.b), to(acceptor))
		}
		c.RunFor(leaseDuration / 50)
		c.requireTransfer(holder, "b", proposer.ErrNoStandby)
		c.requireConfirmation(holder, proposer.ErrNoStandby)
	})
}

func TestTransferSkipsStandbyWithoutMajority(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		c.addStandby(c.b, 0)
		successor := c.addStandby(c.AddServer("c"), 1)
		for _, acceptor := range c.Acceptors[len(c.Acceptors)/2:] {
			c.Block(from(c.b), to(acceptor))
		}
		c.RunFor(leaseDuration / 50)
		c.requireTransfer(holder, "", nil)
		c.RunUntilTrue("c holds", promptHandover, successor.IsHeld)
	})
}

func TestStandbyWithExcessiveMinTokenDoesNotConfirm(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		c.b.Acquire(volume, func(claim *proposer.Claim) { claim.MinToken = proposer.MaxMinToken + 1 })
		c.RunFor(leaseDuration)
		c.requireTransfer(holder, "b", proposer.ErrNoStandby)
	})
}

func TestWithdrawingStandbyReportsConfirmationAndGivesNoFurtherOne(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		standby := c.addStandby(c.b, 0)
		c.requireConfirmation(holder, nil)
		var confirmedAt clock.Instant
		c.b.Submit(func(clock.Instant) { confirmedAt = c.b.Engine.StopConfirming(&standby.Claim) })
		c.requireConfirmation(holder, proposer.ErrNoStandby)
		if confirmedAt == 0 {
			c.t.Error("StopConfirming() = 0, expected the time of the confirmation")
		}
		holder.Release()
		c.RunUntilTrue("b holds", promptHandover, standby.IsHeld)
	})
}

func TestStandbyConfirmsWhenAnyTwoOfFiveMembersHaveJustFailed(t *testing.T) {
	for first := range 5 {
		for second := range first {
			c := newCellOfFive(t)
			holder := c.holdSteadily()
			c.addStandby(c.b, 0)
			c.Acceptors[first].Stop()
			c.Acceptors[second].Stop()
			c.RunFor(leaseDuration / 50)
			c.requireConfirmation(holder, nil)
		}
	}
}

func TestQueuedStandbyCheckAsksAllMembersAfterOneReviewInterval(t *testing.T) {
	const secondNonce = 2
	c := newCellOfFive(t)
	holder := c.holdSteadily()
	c.addStandby(c.b, 0)
	captureSecondCheck := func(isBroadcast bool) *testbed.Rule {
		return c.Capture(testbed.MatchEntry(func(entry wire.Entry) bool {
			return entry.Kind == wire.KindCheckStandby && entry.Counter == secondNonce && entry.Flags.Has(wire.FlagAll) == isBroadcast
		}))
	}
	first, wide := captureSecondCheck(false), captureSecondCheck(true)
	c.Block(testbed.MatchKind(wire.KindCheckStandby))
	for range secondNonce { // The second check waits for the timeout of the first one's datagram.
		c.RunFor(timing.MinLossTimeout * 3 / 4)
		c.a.Submit(func(now clock.Instant) {
			c.a.Engine.ConfirmStandby(now, &holder.Claim, "", func(clock.Instant, error) {})
		})
	}
	first.WaitForMatch(timing.MinLossTimeout)
	wide.WaitForMatch(timing.ReviewInterval + 2*time.Millisecond)
}

// An unresponsive member gets only small probes, which releases fill before a check's request (N5).
func TestStandbyCheckOfIsolatedHolderEndsAtStandbyTimeout(t *testing.T) {
	runOnCells(t, func(c *cell) {
		others := acquireVolumes(c.a, 1, 100)
		holder := c.holdSteadily()
		c.addStandby(c.b, 0)
		partition := c.Block(testbed.MatchNode(c.a))
		for _, claim := range others {
			claim.Release()
		}
		c.RunFor(time.Second)
		c.requireTransfer(holder, "b", proposer.ErrNoStandby)
		c.requireConfirmation(holder, proposer.ErrNoStandby)
		partition.Remove()
		c.RunUntilTrue("the holder has a standby again", leaseDuration, holder.HasStandby)
		c.requireTransfer(holder, "b", nil)
	})
}
