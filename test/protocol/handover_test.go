package protocol

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/proposer"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// promptHandover bounds a handover that needs no timer.
const promptHandover = 5 * time.Millisecond

func withRank(rank uint8) func(*proposer.Claim) {
	return func(claim *proposer.Claim) { claim.Rank = rank }
}

// addStandby lets server ask for volume, and runs for one lease duration.
func (c *cell) addStandby(server *testbed.Server, rank uint8) *testbed.Claim {
	standby := server.Acquire(volume, withRank(rank))
	c.RunFor(leaseDuration)
	return standby
}

// runProbe calls begin on a, and returns the error that it passes to onDone.
func (c *cell) runProbe(begin func(now clock.Instant, onDone func(clock.Instant, error))) error {
	c.t.Helper()
	var results []error
	c.a.Submit(func(now clock.Instant) {
		begin(now, func(_ clock.Instant, err error) { results = append(results, err) })
	})
	c.RunUntilTrue("the probe ends", 400*time.Millisecond, func() bool { return len(results) > 0 })
	c.t.Cleanup(func() {
		if len(results) != 1 {
			c.t.Errorf("onDone got %v, expected one call", results)
		}
	})
	return results[0]
}

func (c *cell) requireTransfer(holder *testbed.Claim, server string, expected error) {
	c.t.Helper()
	err := c.runProbe(func(now clock.Instant, onDone func(clock.Instant, error)) {
		c.a.Engine.Transfer(now, &holder.Claim, server, onDone)
	})
	if !errors.Is(err, expected) || holder.IsHeld() != errors.Is(expected, proposer.ErrNoStandby) {
		c.t.Fatalf("Transfer(%q) = %v with IsHeld() = %t, expected %v", server, err, holder.IsHeld(), expected)
	}
}

func (c *cell) requireConfirmation(holder *testbed.Claim, expected error) {
	c.t.Helper()
	err := c.runProbe(func(now clock.Instant, onDone func(clock.Instant, error)) {
		c.a.Engine.ConfirmStandby(now, &holder.Claim, "", onDone)
	})
	if !errors.Is(err, expected) || holder.HasStandby() != (expected == nil) {
		c.t.Fatalf("ConfirmStandby() = %v with HasStandby() = %t, expected %v", err, holder.HasStandby(), expected)
	}
	c.requireHeld(holder)
}

func TestTransferPrefersNamedStandby(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		c.addStandby(c.b, 0)
		successor := c.addStandby(c.AddServer("c"), 1)
		c.requireTransfer(holder, "absent", proposer.ErrNoStandby)
		c.requireTransfer(holder, "c", nil)
		c.RunUntilTrue("c holds", promptHandover, successor.IsHeld)
		c.requireTransfer(holder, "b", proposer.ErrNotHeld)
	})
}

func TestTransferPrecedesStandbyThatOnlyAcceptorsKnow(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		successor, hidden := c.addStandby(c.b, 0), c.AddServer("c")
		c.Block(from(hidden), to(c.a))
		hidden.Acquire(volume)
		c.RunFor(2 * time.Second)
		promises := c.Block(to(c.b), isPromise)
		c.requireTransfer(holder, "b", nil)
		c.RunFor(10 * time.Millisecond)
		promises.Deliver()
		c.RunUntilTrue("b holds", promptHandover, successor.IsHeld)
	})
}

func TestTransferToCrashedStandbyKeepsLease(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		c.addStandby(c.b, 0)
		earlierAnswers := c.Capture(from(c.b), to(c.a))
		c.requireConfirmation(holder, nil)
		c.b.Stop()
		for _, packet := range earlierAnswers.Packets {
			c.Deliver(packet.Message, 10*time.Millisecond)
		}
		c.requireTransfer(holder, "b", proposer.ErrNoStandby)
		c.requireTransfer(holder, "", proposer.ErrNoStandby)
		c.requireConfirmation(holder, proposer.ErrNoStandby)
	})
}

func TestTransferToStandbyWhoseWithdrawalWasLostKeepsLease(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		standby := c.addStandby(c.b, 0)
		withdrawals := c.Block(withKind(wire.KindRelease))
		standby.Release()
		withdrawals.WaitForMatch(time.Second)
		c.requireTransfer(holder, "b", proposer.ErrNoStandby)
	})
}

func TestTransferToFirstStandbySkipsCrashedOne(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		c.addStandby(c.b, 0)
		successor := c.addStandby(c.AddServer("c"), 1)
		c.b.Stop()
		c.requireTransfer(holder, "", nil)
		c.RunUntilTrue("c holds", promptHandover, successor.IsHeld)
	})
}

func TestReleaseSkipsStandbyThatIsSilentForAnotherVolume(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder, otherVolume := c.holdSteadily(), testbed.MakeVolume(1)
		c.b.Hold(otherVolume)
		c.a.Watch(otherVolume)
		c.addStandby(c.b, 0)
		successor := c.addStandby(c.AddServer("c"), 1)
		c.b.Stop()
		c.RunFor(leaseDuration)
		holder.Release()
		c.RunUntilTrue("c holds", promptHandover, successor.IsHeld)
	})
}

func TestStandbyThatMissedProbeStaysRegistered(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		standby := c.addStandby(c.b, 0)
		cut := c.Block(to(c.b))
		c.requireConfirmation(holder, proposer.ErrNoStandby)
		cut.Remove()
		c.requireConfirmation(holder, nil)
		cut = c.Block(to(c.b))
		c.requireTransfer(holder, "b", proposer.ErrNoStandby)
		cut.Remove()
		holder.Release()
		c.RunUntilTrue("b holds", 100*time.Millisecond, standby.IsHeld)
	})
}

// b releases before a has seen its term, so neither is registered with the other, and both yield.
func TestReleaserTakesLeaseThatSuccessorReleasesAtOnce(t *testing.T) {
	runOnCells(t, func(c *cell) {
		first := c.holdSteadily()
		second := c.addStandby(c.b, 1)
		c.Block(involving(c.a), involving(c.b))
		c.b.Host().SetClockRate(fastClock)
		c.a.Host().SetClockRate(slowClock)
		first.Release()
		third := c.a.Acquire(volume, withRank(1))
		c.RunUntilTrue("b holds", 100*time.Millisecond, second.IsHeld)
		second.Release()
		fourth := c.b.Acquire(volume, withRank(1))
		c.RunUntilTrue("a holds", 100*time.Millisecond, third.IsHeld)
		third.Release()
		c.a.Acquire(volume, withRank(1))
		c.RunUntilTrue("b holds again", 100*time.Millisecond, fourth.IsHeld)
	})
}

func TestFailedAttemptDoesNotEndYield(t *testing.T) {
	runOnCells(t, func(c *cell) {
		// Acceptor 2 gets no request of a's attempt, so a stays registered there.
		first := c.b.Hold(volume)
		holder := c.addStandby(c.a, 0)
		c.Block(from(c.a), to(c.Acceptors[2]), withKind(wire.KindPrepare, wire.KindPropose))
		first.Release()
		standby := c.b.Acquire(volume)
		c.RunUntilTrue("b is a standby", 100*time.Millisecond, holder.HasStandby)
		holder.Release()
		c.a.Acquire(volume)
		acceptances := c.Block(to(c.b), withKind(wire.KindAccept))
		c.RunFor(500 * time.Millisecond)
		acceptances.Remove()
		c.RunUntilTrue("b holds within the second of P5", 500*time.Millisecond, standby.IsHeld)
	})
}

// A rise in delay to 50 ms looks like a queue, which must not postpone the propose.
func TestHandoverIsNotPostponedAfterRiseInDelay(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		for _, delay := range []time.Duration{45 * time.Millisecond, 50 * time.Millisecond} {
			for acquisitionCount := range 21 {
				t.Run(fmt.Sprint(delay, acquisitionCount), func(t *testing.T) {
					c := newCell(t)
					holder := c.holdSteadily()
					standby := c.addStandby(c.b, 0)
					c.delayLinks(c.b, delay)
					for index := range acquisitionCount {
						c.RunFor(150 * time.Millisecond)
						c.b.Acquire(testbed.MakeVolume(1 + index))
					}
					holder.Release()
					c.RunUntilTrue("b holds after the promise and two round trips", 5*delay+5*time.Millisecond, standby.IsHeld)
				})
			}
		}
	})
}

func TestOnlyOneStandbyGoesFirst(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		c.addStandby(c.b, 2)
		successor := c.addStandby(c.AddServer("c"), 1)
		proposals := c.Capture(from(c.b), withKind(wire.KindPropose))
		c.a.Stop()
		if c.requireTakeover(holder, successor); len(proposals.Packets) != 0 {
			c.t.Errorf("the second standby proposed in %d datagrams, expected 0", len(proposals.Packets))
		}
	})
}

func TestStandbyMovesUpWhenFirstWithdraws(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		first := c.addStandby(c.b, 1)
		successor := c.addStandby(c.AddServer("c"), 2)
		first.Release()
		c.RunFor(leaseDuration)
		c.a.Stop()
		c.requireTakeover(holder, successor)
		if lag := successor.GrantedAt - holder.GetReferenceDeadline(); lag > 215*time.Millisecond {
			c.t.Errorf("takeover lag %s, expected the drift margin of 198 ms without a turn's delay", lag)
		}
	})
}

// Expiries and the standbys' polls both follow ticks, so some polls arrive within the first standby's turn.
func TestTakeoversAfterExpiryFollowRank(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		const holderCount, standbyCount = 30, 7
		c := newCellWithTiming(t, placement.Timing{LeaseDuration: 4 * time.Second, RenewInterval: 1200 * time.Millisecond})
		c.delayLinks(c.b, 30*time.Millisecond)
		standbys := []*testbed.Server{c.b}
		for len(standbys) < standbyCount {
			standbys = append(standbys, c.AddServer(fmt.Sprint("standby-", len(standbys))))
		}
		var holders []*testbed.Server
		var successors []*testbed.Claim
		for index := range holderCount {
			holders = append(holders, c.AddServer(fmt.Sprint("holder-", index)))
			holders[index].Hold(testbed.MakeVolume(index))
			for rank, standby := range standbys {
				if claim := standby.Acquire(testbed.MakeVolume(index), withRank(uint8(rank))); rank == 0 {
					successors = append(successors, claim)
				}
			}
		}
		c.RunFor(leaseDuration)
		for _, holder := range holders {
			holder.Stop()
		}
		c.RunFor(leaseDuration + time.Second)
		c.requireHeld(successors...)
	})
}

func TestDelayedWithdrawalDoesNotRemoveLaterStandby(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder, first := c.holdSteadily(), c.b.Acquire(volume)
		c.RunFor(time.Second)
		delayed := c.Block(withKind(wire.KindRelease))
		first.Release()
		c.RunFor(time.Second)
		delayed.Remove()
		c.b.Acquire(volume)
		c.RunFor(time.Second)
		delayed.Deliver()
		if c.RunFor(leaseDuration); !holder.HasStandby() {
			c.t.Error("the holder does not know its standby, so a transfer would fail")
		}
	})
}
