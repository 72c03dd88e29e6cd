package protocol

import (
	"math"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

func TestDeafProposerDoesNotPreemptSlowRival(t *testing.T) {
	runOnCells(t, func(c *cell) {
		c.a.Hold(testbed.MakeVolume(1)).Release()
		c.Block(to(c.a))
		c.a.Acquire(volume)
		c.RunFor(time.Millisecond)
		first := c.Acceptors[0].Inspect(volume).PromisedCounter
		c.RunFor(2 * time.Second)
		if last := c.Acceptors[0].Inspect(volume).PromisedCounter; last != first {
			c.t.Fatalf("the deaf proposer raised the promise from %d to %d", first, last)
		}
		c.delayLinks(c.b, 240*time.Millisecond)
		c.RunUntilTrue("b holds", grantTimeout, c.b.Acquire(volume).IsHeld)
	})
}

func TestHigherPrepareDoesNotPreemptPropose(t *testing.T) {
	runOnCells(t, func(c *cell) {
		proposes := c.Block(from(c.b), withKind(wire.KindPropose))
		claim := c.b.Acquire(volume)
		proposes.WaitForMatch(time.Second)
		c.askAll(c.AddPeer("rival"), wire.Entry{Kind: wire.KindPrepare, Key: volume.Key, Counter: 100, Epoch: c.Map.Cells[0].Epoch}, wire.KindPrepared)
		c.Block(from(c.b), withKind(wire.KindPrepare))
		proposes.Remove()
		proposes.Deliver()
		c.RunUntilTrue("b holds", 10*time.Millisecond, claim.IsHeld)
	})
}

func TestSecondStandbyLeavesFirstItsRoundTrips(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder, second := c.holdSteadily(), c.AddServer("c")
		c.delayLinks(c.b, 45*time.Millisecond)
		proposes := c.Capture(from(second), withKind(wire.KindPropose))
		c.delayLinks(second, 45*time.Millisecond)
		first := c.addStandby(c.b, 1)
		c.addStandby(second, 2)
		proposes.Packets = nil
		holder.Release()
		if c.RunFor(200 * time.Millisecond); len(proposes.Packets) != 0 {
			c.t.Errorf("the second standby sent %d proposes during the first's attempt, expected 0", len(proposes.Packets))
		}
		c.RunUntilTrue("b holds", 50*time.Millisecond, first.IsHeld)
	})
}

func TestHandoverRetransmitsOftenEnoughForLoss(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		standby := c.addStandby(c.b, 0)
		lost := c.Block(from(c.b), withKind(wire.KindPrepare, wire.KindPropose), func(packet testbed.Packet) bool { return packet.To != c.Acceptors[1].Address() })
		holder.Release()
		c.RunFor(290 * time.Millisecond)
		if count := len(lost.Packets) / 2; count < 6 {
			c.t.Errorf("%d transmissions in 290 ms, expected at least 6", count)
		}
		lost.Remove()
		c.RunUntilTrue("b holds", 100*time.Millisecond, standby.IsHeld)
	})
}

func TestFirstRenewalOnSlowLinkSurvivesFiveLosses(t *testing.T) {
	runOnCells(t, func(c *cell) {
		lostCount := 0
		c.Block(from(c.a), isRenewal, func(testbed.Packet) bool {
			lostCount++
			return lostCount <= 5*len(c.Acceptors)
		})
		c.delayLinks(c.a, 240*time.Millisecond)
		holder := c.a.Acquire(volume)
		c.RunUntilTrue("a holds", grantTimeout, holder.IsHeld)
		c.RunFor(leaseDuration)
		c.requireHeld(holder)
	})
}

// P7 applies to a holder that has had a majority for one second.
func TestRenewalOnSlowLinkSurvivesCutUntilLastSecond(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		remainingLosses := 0
		c.Block(from(c.a), isRenewal, func(testbed.Packet) bool {
			remainingLosses--
			return remainingLosses >= 0
		})
		c.delayLinks(c.a, 240*time.Millisecond)
		c.RunFor(6 * leaseDuration)
		c.waitForRenewal(holder)
		c.RunFor(time.Second)
		remainingLosses = math.MaxInt
		c.RunUntil(holder.GetReferenceDeadline() - time.Second)
		remainingLosses = 2 * len(c.Acceptors)
		c.RunFor(2 * leaseDuration)
		c.requireHeld(holder)
	})
}

func TestRenewalAvoidsDeadFlow(t *testing.T) {
	runOnCells(t, func(c *cell) {
		c.Acceptors[0].Stop()
		c.Block(to(c.Acceptors[1]), func(packet testbed.Packet) bool { return packet.Class == transport.ClassRenewal })
		holder := c.a.Hold(volume)
		c.RunFor(3 * leaseDuration)
		c.requireHeld(holder)
	})
}

func TestReplayedRepliesDoNotPostponeRetransmission(t *testing.T) {
	runOnCells(t, func(c *cell) {
		replies := c.Capture(to(c.b))
		earlier := c.b.Hold(testbed.MakeVolume(1))
		c.RunFor(time.Second)
		replies.Remove()
		earlier.Release()
		c.RunFor(time.Second)
		lost := c.Block(from(c.b))
		claim := c.b.Acquire(volume)
		for range 20 {
			c.RunFor(10 * time.Millisecond)
			lost.Remove()
			replies.Deliver()
		}
		c.requireHeld(claim)
	})
}

func TestDelayedPromisesDoNotPostponeTakeover(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		standby := c.addStandby(c.b, 0)
		c.a.Stop()
		replies := c.Block(to(c.b), isPromise)
		replies.WaitForMatch(leaseDuration)
		first := replies.Packets[0]
		c.RunFor(holder.GetReferenceDeadline() - c.Now() + 500*time.Millisecond)
		replies.Deliver(matchTransmission(first))
		replies.Remove()
		c.RunUntilTrue("b holds", time.Second, standby.IsHeld)
	})
}

func TestDelayedPrepareDoesNotUnregisterStandby(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		// Only the longer delay shows in the prepare's stamp.
		for _, delay := range []time.Duration{450 * time.Millisecond, time.Second} {
			c := newCell(t)
			holder := c.holdSteadily()
			c.b.Hold(testbed.MakeVolume(1)) // This gives b a clock sample.
			c.Block(involving(c.a), involving(c.b))
			first := c.Capture(from(c.b), withKind(wire.KindPrepare))
			standby := c.b.Acquire(volume)
			c.RunFor(time.Millisecond)
			first.Remove()
			c.RunFor(delay)
			first.Deliver()
			holder.Release()
			c.RunUntilTrue("b holds", 100*time.Millisecond, standby.IsHeld)
		}
	})
}

func TestReplayedRepliesDoNotSlowRetransmission(t *testing.T) {
	runOnCells(t, func(c *cell) {
		replies := c.Capture(to(c.b))
		for index := range 9 {
			c.b.Hold(testbed.MakeVolume(1 + index))
		}
		replies.Remove()
		c.RunFor(renewInterval + time.Second)
		replies.Deliver()
		lost := c.Block(from(c.b))
		claim := c.b.Acquire(volume)
		c.RunFor(10 * time.Millisecond)
		lost.Remove()
		c.RunUntilTrue("b holds", 150*time.Millisecond, claim.IsHeld)
	})
}

// Acceptor 2 has a crashed process's record, so the standby needs acceptor 0, which has been silent.
func TestHandoverKeepsAskingSilentMemberThatItNeeds(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		standby := c.addStandby(c.b, 0)
		lost := c.Block(from(c.b), to(c.Acceptors[0]))
		c.b.Hold(testbed.MakeVolume(1))
		c.RunFor(time.Second)
		promises := c.Block(to(c.b), isPromise)
		holder.Release()
		c.RunFor(time.Millisecond)
		crashed := c.AddPeer("crashed")
		crashed.Ask(c.Acceptors[2], wire.Entry{Kind: wire.KindRenew, Key: volume.Key, Counter: 1, Epoch: c.Map.Cells[0].Epoch, Duration: 3 * time.Second})
		promises.Remove()
		c.RunFor(200 * time.Millisecond)
		lost.Remove()
		c.RunUntilTrue("b holds", 150*time.Millisecond, standby.IsHeld)
	})
}

func TestGrantThatMetAnotherRecordIsRenewedAtOnce(t *testing.T) {
	runOnCells(t, func(c *cell) {
		c.AddPeer("crashed").Ask(c.Acceptors[2], wire.Entry{Kind: wire.KindPropose, Key: volume.Key, Counter: 1, Duration: longFirstGrant})
		holder := c.a.Try(volume) // A try uses all members at once (R12).
		c.RunFor(time.Millisecond)
		if timeLeft := holder.GetReferenceDeadline() - c.Now(); timeLeft < longFirstGrant {
			c.t.Errorf("the term has %s left 1 ms after its grant, expected at least %s", timeLeft, longFirstGrant)
		}
	})
}
