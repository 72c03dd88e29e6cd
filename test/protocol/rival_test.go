package protocol

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// shortLease is the shortest allowed.
var shortLease = placement.Timing{LeaseDuration: 500 * time.Millisecond, RenewInterval: 150 * time.Millisecond}

// b has the promise of acceptor 0 from before a won on 0 and 1. Then it gets that of 2, which a has not
// reached. If it proposed and crashed, a could not replace acceptor 0 by 2 in time.
func TestRivalWithOutdatedPromiseDoesNotBlockHolder(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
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
			c.Capture(from(c.Acceptors[2]), to(c.b), isPromise).WaitForMatch(time.Second)
			if c.RunFor(time.Millisecond); c.Acceptors[2].Inspect(volume).Holder == "b" {
				t.Error("b proposed with an outdated promise")
			}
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
				c.RunFor(c.GetRestartWait() - timing.SecondWaiterDelay - 40*time.Millisecond)
				return nil
			})
		})
	})
}

func TestFirstGrantOutlastsRecordOfCrashedHolder(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		t.Run("reported to the prepare", func(t *testing.T) { checkFirstGrantOutlastsRecord(t, wire.KindPrepare) })
		t.Run("reported to the propose", func(t *testing.T) { checkFirstGrantOutlastsRecord(t, wire.KindPropose) })
	})
}

func checkFirstGrantOutlastsRecord(t *testing.T, reportedTo wire.Kind) {
	t.Helper()
	c := newCell(t)
	// Only acceptor 2 gets the renewal, so its record outlasts the first grant on the others by 3.5 s.
	c.Block(from(c.a), isRenewal, func(packet testbed.Packet) bool { return packet.To != c.Acceptors[2].Address() })
	c.a.Hold(volume)
	c.RunFor(time.Millisecond)
	c.a.Stop()
	c.RunFor(longFirstGrant)
	c.Block(to(c.Acceptors[2]), withKind(wire.KindPrepare, wire.KindPropose), func(packet testbed.Packet) bool { return !withKind(reportedTo)(packet) })
	var holder *testbed.Claim
	c.Block(from(c.b), to(c.Acceptors[0]), isRenewal, func(testbed.Packet) bool { return holder.Token() != 0 })
	c.delayLinks(c.Acceptors[0], time.Millisecond)
	holder = c.b.Acquire(volume)
	c.RunUntilTrue("b holds", time.Second, holder.IsHeld)
	c.RunFor(leaseDuration)
	c.requireHeld(holder)
}

// One member has the crashed holder's record for 3 s longer. Another crashes once b has met that record.
func TestTakeoverOutlastsRecordOfCrashedHolder(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder, standby := c.holdSteadily(), c.b.Acquire(volume)
		c.RunFor(leaseDuration)
		active, reserve := c.splitMembers()
		c.Block(from(c.a), to(active[1]))
		c.Block(from(c.a), to(active[0]))
		c.RunUntilTrue("one member alone has a renewal", leaseDuration, func() bool {
			return reserve.Inspect(volume).TimeLeft > active[0].Inspect(volume).TimeLeft+2*time.Second
		})
		c.a.Stop()
		c.requireTakeover(holder, standby)
		c.RunFor(time.Millisecond)
		active[0].Stop()
		c.RunFor(leaseDuration)
		c.requireHeld(standby)
	})
}

// leaveRecordOnAcceptor2 lets b propose to acceptor 2 alone, and crash.
func (c *cell) leaveRecordOnAcceptor2() {
	c.t.Helper()
	lost := c.Block(from(c.b), withKind(wire.KindPropose), func(packet testbed.Packet) bool { return packet.To != c.Acceptors[2].Address() })
	c.b.Acquire(volume)
	lost.WaitForMatch(time.Second)
	c.b.Stop()
}

func TestShortLeaseOutlastsRecordOfCrashedRival(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		c := newCellWithTiming(t, shortLease)
		c.leaveRecordOnAcceptor2()
		c.delayLinks(c.Acceptors[0], 200*time.Microsecond)
		holder := c.a.Hold(volume)
		c.Acceptors[0].Stop()
		c.RunFor(2 * time.Second)
		c.requireHeld(holder)
	})
}

func TestMinorityDoesNotProlongItsRecords(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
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
	})
}

func TestHolderRenewsAsSoonAsRivalsRecordExpires(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		// The record expires 5 to 45 ms before the deadline, wherever the retransmissions fall.
		for lead := 15 * time.Millisecond; lead < 60*time.Millisecond; lead += 10 * time.Millisecond {
			c := newCellWithTiming(t, shortLease)
			c.leaveRecordOnAcceptor2()
			c.a.Hold(testbed.MakeVolume(1)) // a learns the counters, so it is not rejected and renews after its grant.
			c.RunFor(lead)
			cut := c.Block(from(c.a), to(c.Acceptors[2]))
			c.Block(to(c.Acceptors[0]), isRenewal)
			holder := c.a.Hold(volume)
			c.Acceptors[0].Stop()
			cut.Remove()
			c.RunFor(2 * time.Second)
			c.requireHeld(holder)
		}
	})
}

func TestShortLeaseFromTwoTransmissionsIsKept(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		c := newCellWithTiming(t, shortLease)
		c.Acceptors[2].Stop()
		lost := c.Block(to(c.Acceptors[1]), withKind(wire.KindPropose))
		holder := c.a.Acquire(volume)
		lost.WaitForMatch(time.Second)
		lost.Remove()
		c.RunUntilTrue("a holds", time.Second, holder.IsHeld)
		c.RunFor(2 * time.Second)
		c.requireHeld(holder)
	})
}

func TestRetransmittedProposesAddAtMostQuarterOfFirstGrant(t *testing.T) {
	runOnCells(t, checkRetransmittedProposeDurations)
	// With the default first grant, the limit of 4 s applies before the quarter.
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		checkRetransmittedProposeDurations(newCellWithTiming(t, placement.Timing{LeaseDuration: 5 * time.Second, RenewInterval: 1500 * time.Millisecond}))
	})
}

func checkRetransmittedProposeDurations(c *cell) {
	c.Block(to(c.a), withKind(wire.KindAccept))
	proposes := c.Capture(from(c.a), withKind(wire.KindPropose))
	c.delayLinks(c.a, 140*time.Millisecond)
	c.a.Acquire(volume)
	c.RunFor(grantTimeout)
	_, entries := proposes.Packets[0].Decode()
	first := entries[len(entries)-1]
	limit := getSendTime(proposes.Packets[0]).Add(first.Duration * 5 / 4)
	for _, packet := range proposes.Packets {
		isTooLong := withEntry(func(entry wire.Entry) bool {
			return entry.Kind == wire.KindPropose && entry.Counter == first.Counter && getSendTime(packet).Add(entry.Duration) > limit
		})
		if isTooLong(packet) {
			c.t.Fatalf("the propose sent at %d lasts beyond %d", getSendTime(packet), limit)
		}
	}
}

// One member has the crashed holder's record for 3 s longer, and all of b's renewals to another are lost.
func TestTakeoverWithLostRenewalsOutlastsRecordOfCrashedHolder(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		standby := c.b.Acquire(volume)
		c.RunFor(leaseDuration)
		active, reserve := c.splitMembers()
		c.Block(from(c.a), to(active[0]))
		c.Block(from(c.a), to(active[1]))
		c.RunUntilTrue("one member alone has a renewal", leaseDuration, func() bool {
			return reserve.Inspect(volume).TimeLeft > active[0].Inspect(volume).TimeLeft+2*time.Second
		})
		c.a.Stop()
		c.Block(from(c.b), to(active[0]), isRenewal)
		c.requireTakeover(holder, standby)
		c.RunFor(leaseDuration)
		c.requireHeld(standby)
	})
}
