package protocol

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/proposer"
	"github.com/jinhae-cloud/volease/internal/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/wire"
)

// promptHandover bounds a handover that needs no timer.
const promptHandover = 5 * time.Millisecond

func withRank(rank uint8) func(*proposer.Claim) {
	return func(claim *proposer.Claim) { claim.Rank = rank }
}

// addStandby lets server ask for volume, and runs until a relay confirms the holder to it.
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
		c.a.Engine.ConfirmStandby(now, &holder.Claim, onDone)
	})
	if !errors.Is(err, expected) || holder.HasStandby() != (expected == nil) {
		c.t.Fatalf("ConfirmStandby() = %v with HasStandby() = %t, expected %v", err, holder.HasStandby(), expected)
	}
	c.requireHeld(holder)
}

func TestTransferPrefersNamedStandby(t *testing.T) {
	c := newCell(t)
	holder := c.holdSteadily()
	c.addStandby(c.b, 0)
	successor := c.addStandby(c.AddServer("c"), 1)
	c.requireTransfer(holder, "absent", proposer.ErrNoStandby)
	c.requireTransfer(holder, "c", nil)
	c.RunUntilTrue("c holds", promptHandover, successor.IsHeld)
	c.requireTransfer(holder, "b", proposer.ErrNotHeld)
}

func TestTransferPrecedesStandbyThatOnlyAcceptorsKnow(t *testing.T) {
	c := newCell(t)
	holder := c.holdSteadily()
	successor, hidden := c.addStandby(c.b, 0), c.AddServer("c")
	c.Block(from(hidden), to(c.a))
	hidden.Acquire(volume)
	c.RunFor(2 * time.Second)
	notices := c.Block(to(c.b), withKind(wire.KindNotice))
	c.requireTransfer(holder, "b", nil)
	c.RunFor(10 * time.Millisecond)
	notices.Deliver()
	c.RunUntilTrue("b holds", promptHandover, successor.IsHeld)
}

func TestTransferToCrashedStandbyKeepsLease(t *testing.T) {
	c := newCell(t)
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
}

func TestTransferToStandbyWhoseWithdrawalWasLostKeepsLease(t *testing.T) {
	c := newCell(t)
	holder := c.holdSteadily()
	standby := c.addStandby(c.b, 0)
	withdrawals := c.Block(withKind(wire.KindWithdraw))
	standby.Release()
	withdrawals.WaitForMatch(time.Second)
	c.requireTransfer(holder, "b", proposer.ErrNoStandby)
}

func TestTransferToFirstStandbySkipsCrashedOne(t *testing.T) {
	c := newCell(t)
	holder := c.holdSteadily()
	c.addStandby(c.b, 0)
	successor := c.addStandby(c.AddServer("c"), 1)
	c.b.Stop()
	c.requireTransfer(holder, "", nil)
	c.RunUntilTrue("c holds", promptHandover, successor.IsHeld)
}

func TestReleaseSkipsStandbyThatIsSilentForAnotherVolume(t *testing.T) {
	c := newCell(t)
	holder, otherVolume := c.holdSteadily(), testbed.MakeVolume(1)
	c.b.Hold(otherVolume)
	c.a.Watch(otherVolume)
	c.addStandby(c.b, 0)
	successor := c.addStandby(c.AddServer("c"), 1)
	c.b.Stop()
	c.RunFor(leaseDuration)
	holder.Release()
	c.RunUntilTrue("c holds", promptHandover, successor.IsHeld)
}

func TestStandbyThatMissedProbeStaysRegistered(t *testing.T) {
	c := newCell(t)
	holder := c.holdSteadily()
	standby := c.addStandby(c.b, 0)
	cut := c.Block(involving(c.a), involving(c.b))
	c.requireConfirmation(holder, proposer.ErrNoStandby)
	cut.Remove()
	c.requireConfirmation(holder, nil)
	c.Block(involving(c.a), involving(c.b))
	c.requireTransfer(holder, "b", proposer.ErrNoStandby)
	holder.Release()
	c.RunUntilTrue("b holds", 100*time.Millisecond, standby.IsHeld)
}

// b releases before a has seen its term, so neither is registered with the other, and both yield.
func TestReleaserTakesLeaseThatSuccessorReleasesAtOnce(t *testing.T) {
	c := newCell(t)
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
}

func TestFailedAttemptDoesNotEndYield(t *testing.T) {
	c := newCell(t)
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
	c.RunUntilTrue("b holds", 300*time.Millisecond, standby.IsHeld)
}

func TestFailedAttemptIsAnnouncedOnlyWhileVolumeIsFree(t *testing.T) {
	c := newCell(t)
	loser, waiter := c.AddPeer("loser"), c.AddPeer("waiter")
	request := wire.Entry{Kind: wire.KindPrepare, Flags: wire.FlagWait, Key: volume.Key, Counter: 1, Epoch: c.Map.Cells[0].Epoch}
	c.askAll(waiter, request, wire.KindPromise)
	notices := c.Block(to(waiter), withKind(wire.KindNotice))
	c.askAll(loser, wire.Entry{Kind: wire.KindRelease, Key: volume.Key, Counter: 2}, wire.KindReleased)
	if c.RunFor(time.Second); len(notices.Packets) != 0 {
		t.Fatalf("%d notices of a release that freed nothing, expected 0", len(notices.Packets))
	}
	acceptances := c.Block(to(c.b), withKind(wire.KindAccept))
	attempt := c.b.Acquire(volume)
	acceptances.WaitForMatch(time.Second)
	attempt.Release()
	notices.WaitForMatch(promptHandover)
	c.a.Hold(volume)
	if c.RunFor(time.Second); len(notices.Packets) != len(c.Acceptors) {
		t.Fatalf("%d notices, expected one from each of %d acceptors", len(notices.Packets), len(c.Acceptors))
	}
}

// A rise in delay to 50 ms looks like a queue, so the standby paces its other datagrams.
func TestHandoverIsNotPacedAfterRiseInDelay(t *testing.T) {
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
				c.RunUntilTrue("b holds after the notice and two round trips", 5*delay+5*time.Millisecond, standby.IsHeld)
			})
		}
	}
}

func TestOnlyOneStandbyGoesFirst(t *testing.T) {
	c := newCell(t)
	holder := c.holdSteadily()
	c.addStandby(c.b, 2)
	c.Block(from(c.a), withKind(wire.KindConfirm)) // The probe for the displaced standby is lost.
	successor := c.addStandby(c.AddServer("c"), 1)
	proposals := c.Capture(from(c.b), withKind(wire.KindPropose))
	c.a.Stop()
	if c.requireTakeover(holder, successor); len(proposals.Packets) != 0 {
		t.Errorf("the second standby proposed in %d datagrams, expected 0", len(proposals.Packets))
	}
}

func TestStandbyMovesUpWhenFirstWithdraws(t *testing.T) {
	c := newCell(t)
	holder := c.holdSteadily()
	first := c.addStandby(c.b, 1)
	successor := c.addStandby(c.AddServer("c"), 2)
	first.Release()
	c.RunFor(leaseDuration)
	c.a.Stop()
	c.requireTakeover(holder, successor)
	if lag := successor.GrantedAt - holder.GetReferenceDeadline(); lag > 215*time.Millisecond {
		t.Errorf("takeover lag %s, expected the drift margin of 198 ms without a turn's delay", lag)
	}
}

// Expiries and the standbys' polls both follow ticks, so some polls arrive within the first standby's turn.
func TestTakeoversAfterExpiryFollowRank(t *testing.T) {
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
}
