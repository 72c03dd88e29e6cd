package protocol

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/transport"
	"github.com/jinhae-cloud/volease/internal/wire"
)

// shortLease has a first grant that is as long as the whole lease.
var shortLease = placement.Timing{LeaseDuration: 500 * time.Millisecond, RenewInterval: 150 * time.Millisecond}

func newCellWithTiming(t *testing.T, timing placement.Timing) *cell {
	t.Helper()
	bed := testbed.New(t, 3, timing)
	return &cell{Testbed: bed, t: t, a: bed.AddServer("a"), b: bed.AddServer("b")}
}

// b has the promise of acceptor 0 from before a won on 0 and 1. Then it gets that of 2, which a has not
// reached. If it proposed and crashed, a could not replace acceptor 0 by 2 in time.
func TestRivalWithOutdatedPromiseDoesNotBlockHolder(t *testing.T) {
	runCase := func(t *testing.T, delayAcceptor2 func(*cell) *testbed.Rule) {
		t.Helper()
		c := newCellWithTiming(t, shortLease)
		c.Block(from(c.b), withKind(wire.KindRelease))
		toAcceptor2 := c.Block(from(c.a), to(c.Acceptors[2]))
		toAcceptor1 := c.Block(from(c.b), to(c.Acceptors[1]))
		delay := delayAcceptor2(c)
		c.b.Acquire(volume)
		c.RunFor(5 * time.Millisecond)
		holder := c.a.Hold(volume)
		if delay != nil {
			toAcceptor1.Deliver()
			c.RunFor(110 * time.Millisecond)
			delay.Remove()
		}
		c.Capture(from(c.Acceptors[2]), to(c.b), withKind(wire.KindPromise)).WaitForMatch(time.Second)
		c.RunFor(time.Millisecond)
		c.b.Stop()
		c.Acceptors[0].Stop()
		toAcceptor2.Remove()
		c.RunFor(2 * time.Second)
		c.requireHeld(holder)
	}
	t.Run("a higher ballot is reported", func(t *testing.T) {
		runCase(t, func(c *cell) *testbed.Rule { return c.Block(from(c.b), to(c.Acceptors[2])) })
	})
	t.Run("a restart wait ends", func(t *testing.T) {
		runCase(t, func(c *cell) *testbed.Rule {
			c.Acceptors[2].Restart()
			c.RunFor(c.GetRestartWait() - 40*time.Millisecond)
			return nil
		})
	})
}

func TestFirstGrantOutlastsRecordOfCrashedHolder(t *testing.T) {
	t.Run("reported to the prepare", func(t *testing.T) { checkFirstGrantOutlastsRecord(t, wire.KindPrepare) })
	t.Run("reported to the propose", func(t *testing.T) { checkFirstGrantOutlastsRecord(t, wire.KindPropose) })
}

func checkFirstGrantOutlastsRecord(t *testing.T, reportedTo wire.Kind) {
	t.Helper()
	c := newCell(t)
	// Only acceptor 2 gets the renewal, so its record outlasts the first grant on the others by 3.5 s.
	c.Block(from(c.a), isRenewal, func(packet testbed.Packet) bool { return packet.To != c.Acceptors[2].Address() })
	c.a.Hold(volume)
	c.RunFor(time.Millisecond)
	c.a.Stop()
	c.RunFor(2 * time.Second)
	c.Block(from(c.b), to(c.Acceptors[0]), isRenewal)
	c.Block(to(c.Acceptors[2]), withKind(wire.KindPrepare, wire.KindPropose), func(packet testbed.Packet) bool { return !withKind(reportedTo)(packet) })
	c.delayLinks(c.Acceptors[0], time.Millisecond)
	holder := c.b.Acquire(volume)
	c.RunUntilTrue("b holds", time.Second, holder.IsHeld)
	c.RunFor(leaseDuration)
	c.requireHeld(holder)
}

// b's last prepare before the expiry tells it of acceptor 2's record, and it then proposes directly (R12).
func TestTakeoverOutlastsRecordOfCrashedHolder(t *testing.T) {
	c := newCell(t)
	holder, standby := c.holdSteadily(), c.b.Acquire(volume)
	c.RunFor(leaseDuration)
	c.Block(from(c.a), to(c.Acceptors[0]))
	c.Block(from(c.a), to(c.Acceptors[1]))
	c.RunUntilTrue("acceptor 2 alone has a renewal", leaseDuration, func() bool {
		return c.Acceptors[2].Inspect(volume).TimeLeft > c.Acceptors[0].Inspect(volume).TimeLeft+2*time.Second &&
			c.Acceptors[2].Inspect(volume).TimeLeft > c.Acceptors[1].Inspect(volume).TimeLeft+2*time.Second
	})
	c.a.Stop()
	c.Block(from(c.b), to(c.Acceptors[0]), isRenewal)
	c.requireTakeover(holder, standby)
	c.RunFor(leaseDuration)
	c.requireHeld(standby)
}

// leaveRecordOnAcceptor2 lets b propose to acceptor 2 alone, and crash.
func (c *cell) leaveRecordOnAcceptor2() {
	c.t.Helper()
	lost := c.Block(from(c.b), withKind(wire.KindPropose), func(packet testbed.Packet) bool { return packet.To != c.Acceptors[2].Address() })
	c.b.Acquire(volume)
	lost.WaitForMatch(time.Second)
	c.b.Stop()
}

// The first grant cannot be longer than the rival's, so it must begin later.
func TestShortLeaseOutlastsRecordOfCrashedRival(t *testing.T) {
	c := newCellWithTiming(t, shortLease)
	c.leaveRecordOnAcceptor2()
	c.delayLinks(c.Acceptors[0], 200*time.Microsecond)
	holder := c.a.Hold(volume)
	c.Acceptors[0].Stop()
	c.RunFor(2 * time.Second)
	c.requireHeld(holder)
}

func TestCandidateLetsRivalFinishItsPropose(t *testing.T) {
	c := newCell(t)
	lost := c.Block(from(c.b), withKind(wire.KindPropose), func(packet testbed.Packet) bool { return packet.To != c.Acceptors[2].Address() })
	c.b.Acquire(volume)
	lost.WaitForMatch(time.Second)
	proposes := c.Capture(from(c.a), withKind(wire.KindPropose))
	c.delayLinks(c.Acceptors[0], 200*time.Microsecond)
	claim := c.a.Acquire(volume)
	if c.RunFor(95 * time.Millisecond); len(proposes.Packets) != 0 {
		t.Errorf("a proposed in %d datagrams right after b, expected 0", len(proposes.Packets))
	}
	c.b.Stop()
	c.RunUntilTrue("a holds", 150*time.Millisecond, claim.IsHeld)
}

func TestMinorityDoesNotProlongItsRecords(t *testing.T) {
	c := newCellWithTiming(t, shortLease)
	c.leaveRecordOnAcceptor2()
	c.Block(to(c.Acceptors[0]), withKind(wire.KindPropose))
	c.Block(to(c.Acceptors[2]), withKind(wire.KindPrepare))
	proposes := c.Capture(to(c.Acceptors[1]), withKind(wire.KindPropose))
	c.delayLinks(c.Acceptors[1], time.Millisecond)
	c.a.Acquire(volume)
	proposes.WaitForMatch(time.Second)
	if c.RunFor(10 * time.Millisecond); len(proposes.Packets) != 1 {
		t.Errorf("acceptor 1 got %d proposes, expected 1", len(proposes.Packets))
	}
}

func TestHolderRenewsAsSoonAsRivalsRecordExpires(t *testing.T) {
	// The record expires 5 to 45 ms before the deadline, wherever the retransmissions fall.
	for lead := 15 * time.Millisecond; lead < 60*time.Millisecond; lead += 10 * time.Millisecond {
		c := newCellWithTiming(t, shortLease)
		c.leaveRecordOnAcceptor2()
		c.RunFor(lead)
		cut := c.Block(from(c.a), to(c.Acceptors[2]))
		holder := c.a.Hold(volume)
		c.Acceptors[0].Stop()
		cut.Remove()
		c.RunFor(2 * time.Second)
		c.requireHeld(holder)
	}
}

func TestStandbyPreparesAfterAcceptorsNotice(t *testing.T) {
	c := newCell(t)
	holder := c.holdSteadily()
	c.b.Hold(testbed.MakeVolume(1)) // The cell is then prompt for b.
	standby := c.addStandby(c.b, 0)
	c.Block(from(c.a), to(c.b))
	prepares := c.Capture(from(c.b), withKind(wire.KindPrepare))
	holder.Release()
	if c.RunUntilTrue("b holds", 100*time.Millisecond, standby.IsHeld); len(prepares.Packets) == 0 {
		t.Error("b proposed without a prepare after an acceptor's notice")
	}
}

func TestShortLeaseFromTwoTransmissionsIsRenewedAtOnce(t *testing.T) {
	c := newCellWithTiming(t, shortLease)
	c.Acceptors[2].Stop()
	lost := c.Block(to(c.Acceptors[1]), withKind(wire.KindPropose))
	holder := c.a.Acquire(volume)
	lost.WaitForMatch(time.Second)
	lost.Remove()
	c.RunUntilTrue("a holds", time.Second, holder.IsHeld)
	if c.RunFor(time.Millisecond); holder.GetReferenceDeadline()-c.Now() < 480*time.Millisecond {
		t.Errorf("the term has %s left just after its grant, expected at least 480ms", holder.GetReferenceDeadline()-c.Now())
	}
}

func TestRejectedStandbyDoesNotSkipPrepare(t *testing.T) {
	c := newCell(t)
	holder := c.holdSteadily()
	standby := c.addStandby(c.b, 0)
	// The notice arrives during an attempt of b, which a rival's promise then rejects.
	notices := c.Block(to(c.b), withKind(wire.KindNotice))
	holder.Release()
	prepares := c.Block(from(c.b), withKind(wire.KindPrepare))
	prepares.WaitForMatch(leaseDuration)
	notices.Deliver(from(c.a))
	prepares.Remove()
	c.askAll(c.AddPeer("rival"), wire.Entry{Kind: wire.KindPrepare, Key: volume.Key, Counter: 100, Epoch: c.Map.Cells[0].Epoch}, wire.KindPromise)
	prepares.Deliver()
	requests := c.Capture(from(c.b), withKind(wire.KindPrepare, wire.KindPropose))
	c.RunUntilTrue("b holds", 100*time.Millisecond, standby.IsHeld)
	if withKind(wire.KindPropose)(requests.Packets[0]) {
		t.Error("b proposed without a prepare right after a rejection")
	}
}

// delayLinks delays every datagram from or to node by delay.
func (c *cell) delayLinks(node testbed.Addressable, delay time.Duration) {
	c.Block(func(packet testbed.Packet) bool {
		isDelayed := involving(node)(packet)
		if isDelayed {
			c.Deliver(packet.Message, delay)
		}
		return isDelayed
	})
}

func TestDeafProposerDoesNotPreemptSlowRival(t *testing.T) {
	c := newCell(t)
	c.a.Hold(testbed.MakeVolume(1)).Release()
	c.Block(to(c.a))
	c.a.Acquire(volume)
	c.RunFor(time.Millisecond)
	first := c.Acceptors[0].Inspect(volume).PromisedCounter
	c.RunFor(2 * time.Second)
	if last := c.Acceptors[0].Inspect(volume).PromisedCounter; last != first {
		t.Fatalf("the deaf proposer raised the promise from %d to %d", first, last)
	}
	c.delayLinks(c.b, 240*time.Millisecond)
	c.RunUntilTrue("b holds", grantTimeout, c.b.Acquire(volume).IsHeld)
}

func TestPreemptedProposeIsRepeatedAboveRivalsPrepares(t *testing.T) {
	c := newCell(t)
	rival := c.AddPeer("rival")
	c.delayLinks(c.b, 40*time.Millisecond)
	claim := c.b.Acquire(volume)
	// The rival outbids each promise that b gets.
	var counter uint64
	for range 100 {
		c.RunFor(10 * time.Millisecond)
		if record := c.Acceptors[0].Inspect(volume); record.PromisedCounter > counter && record.Holder == "" {
			counter = record.PromisedCounter + 1
			c.askAll(rival, wire.Entry{Kind: wire.KindPrepare, Key: volume.Key, Counter: counter, Epoch: c.Map.Cells[0].Epoch}, wire.KindPromise)
		}
	}
	c.requireHeld(claim)
}

func TestRejectedCandidatesChooseDifferentCounters(t *testing.T) {
	c := newCell(t)
	c.askAll(c.AddPeer("rival"), wire.Entry{Kind: wire.KindPrepare, Key: volume.Key, Counter: 5, Epoch: c.Map.Cells[0].Epoch}, wire.KindPromise)
	retries := c.Block(withEntry(func(entry wire.Entry) bool { return entry.Kind == wire.KindPrepare && entry.Counter > 5 }))
	c.a.Acquire(volume)
	c.b.Acquire(volume)
	c.RunFor(50 * time.Millisecond)
	counters := map[uint64]bool{}
	for _, packet := range retries.Packets {
		_, entries := packet.Decode()
		counters[entries[0].Counter] = true
	}
	if len(counters) != 2 {
		t.Errorf("the retries have the counters %v, expected two", counters)
	}
}

func TestSecondStandbyLeavesFirstItsRoundTrips(t *testing.T) {
	c := newCell(t)
	holder, second := c.holdSteadily(), c.AddServer("c")
	c.delayLinks(c.b, 45*time.Millisecond)
	prepares := c.Capture(from(second), withKind(wire.KindPrepare))
	c.delayLinks(second, 45*time.Millisecond)
	first := c.addStandby(c.b, 1)
	c.addStandby(second, 2)
	prepares.Packets = nil
	holder.Release()
	if c.RunFor(200 * time.Millisecond); len(prepares.Packets) != 0 {
		t.Errorf("the second standby sent %d prepares during the first's attempt, expected 0", len(prepares.Packets))
	}
	c.RunUntilTrue("b holds", 50*time.Millisecond, first.IsHeld)
}

func TestHandoverRetransmitsOftenEnoughForLoss(t *testing.T) {
	c := newCell(t)
	holder := c.holdSteadily()
	standby := c.addStandby(c.b, 0)
	lost := c.Block(from(c.b), withKind(wire.KindPrepare, wire.KindPropose), func(packet testbed.Packet) bool { return packet.To != c.Acceptors[1].Address() })
	holder.Release()
	c.RunFor(290 * time.Millisecond)
	if count := len(lost.Packets) / 2; count < 6 {
		t.Errorf("%d transmissions in 290 ms, expected at least 6", count)
	}
	lost.Remove()
	c.RunUntilTrue("b holds", 100*time.Millisecond, standby.IsHeld)
}

func TestFirstRenewalOnSlowLinkSurvivesFiveLosses(t *testing.T) {
	c := newCell(t)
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
}

func TestRenewalAvoidsDeadFlow(t *testing.T) {
	c := newCell(t)
	c.Acceptors[0].Stop()
	c.Block(to(c.Acceptors[1]), func(packet testbed.Packet) bool { return packet.Class == transport.ClassRenewal })
	holder := c.a.Hold(volume)
	c.RunFor(3 * leaseDuration)
	c.requireHeld(holder)
}

func TestReplayedRepliesDoNotPostponeRetransmission(t *testing.T) {
	c := newCell(t)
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
}

func TestDelayedBusyRepliesDoNotPostponeTakeover(t *testing.T) {
	c := newCell(t)
	c.holdSteadily()
	standby := c.addStandby(c.b, 0)
	c.a.Stop()
	replies := c.Block(to(c.b), withKind(wire.KindBusy, wire.KindPromise))
	replies.WaitForMatch(leaseDuration)
	first := replies.Packets[0]
	c.RunFor(2 * leaseDuration)
	replies.Deliver(matchTransmission(first))
	replies.Remove()
	c.RunUntilTrue("b holds", time.Second, standby.IsHeld)
}

func TestDelayedPrepareDoesNotUnregisterStandby(t *testing.T) {
	c := newCell(t)
	holder := c.holdSteadily()
	c.Block(involving(c.a), involving(c.b))
	first := c.Capture(from(c.b), withKind(wire.KindPrepare))
	standby := c.b.Acquire(volume)
	c.RunFor(time.Millisecond)
	first.Remove()
	c.RunFor(time.Second)
	first.Deliver()
	holder.Release()
	c.RunUntilTrue("b holds", 100*time.Millisecond, standby.IsHeld)
}

func TestReplayedRepliesDoNotSlowRetransmission(t *testing.T) {
	c := newCell(t)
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
}
