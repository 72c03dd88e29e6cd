package protocol

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/proposer"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

var (
	isRenewal    = withKind(wire.KindRenew, wire.KindRenewGroup)
	isAcceptance = withKind(wire.KindAccept, wire.KindGroupAccept)
)

func TestDeadlineCountsFromAnsweredTransmission(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		replies := c.Block(to(c.a), isAcceptance)
		replies.WaitForMatch(leaseDuration)
		first := replies.Packets[0]
		c.RunFor(time.Second)
		if last := replies.Packets[len(replies.Packets)-1]; getSendTime(last) == getSendTime(first) {
			c.t.Fatal("the renewal was not retransmitted")
		}
		replies.Deliver(matchTransmission(first))
		_, entries := first.Decode()
		support := holder.Deadline().Sub(getSendTime(first))
		if expected := entries[0].Duration * 99 / 101; support > expected || support < expected-time.Microsecond {
			c.t.Errorf("the deadline is %s after the first transmission, expected %s", support, expected)
		}
	})
}

// The holder reads its first sample of a restarted acceptor only after a suspend of 4 s. The stamp of
// its next renewal is that much too low, so the acceptor holds for less than D.
func TestHolderCountsOnlyTimeThatAcceptorsHold(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		cut := c.Block(from(c.a), to(c.Acceptors[1]))
		c.Acceptors[1].Restart()
		c.RunFor(c.GetRestartWait())
		c.waitForRenewal(holder)
		cut.Remove()
		c.Block(from(c.a), to(c.Acceptors[2]))
		sample := c.Block(from(c.Acceptors[1]), to(c.a))
		sample.WaitForMatch(leaseDuration)
		c.a.Host().Pause(false)
		c.RunFor(4 * time.Second)
		sample.Deliver()
		c.Block(from(c.a), matchAfterFirst(isRenewal))
		c.a.Host().Resume()
		c.requireTakeover(holder, c.b.Acquire(volume))
	})
}

func TestSlowHolderStopsBeforeFastAcceptorsExpire(t *testing.T) {
	runOnCells(t, func(c *cell) {
		c.setWorstCaseDrift()
		holder, standby := c.holdSteadily(), c.b.Acquire(volume)
		c.Block(involving(c.a))
		c.requireTakeover(holder, standby)
	})
}

func (c *cell) setWorstCaseDrift() {
	c.a.Host().SetClockRate(slowClock)
	for _, acceptor := range c.Acceptors {
		acceptor.Host().SetClockRate(fastClock)
	}
}

func TestMinorityCannotExtendLease(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder, standby := c.holdSteadily(), c.b.Acquire(volume)
		c.Block(involving(c.a), involving(c.b))
		c.Block(involving(c.a), involving(c.Acceptors[1]))
		c.Block(involving(c.a), involving(c.Acceptors[2]))
		replies := c.Capture(to(c.a), isAcceptance)
		replies.WaitForMatch(leaseDuration)
		replies.Deliver()
		c.requireTakeover(holder, standby)
	})
}

// Nobody checks the lease while it expires, so only the engine's own comparison can end the term.
func TestRepliesAfterDeadlineDoNotReviveTerm(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		replies := c.Block(to(c.a), isAcceptance)
		replies.WaitForMatch(leaseDuration)
		c.a.Host().Pause(false)
		c.RunUntil(holder.GetReferenceDeadline() + time.Millisecond)
		replies.Deliver()
		c.a.Host().Resume()
		if c.RunFor(time.Millisecond); holder.IsHeld() || holder.EndReason != proposer.EndExpired {
			c.t.Errorf("IsHeld() = %t and the end reason is %d, expected EndExpired", holder.IsHeld(), holder.EndReason)
		}
	})
}

func TestOldRepliesAfterLongCutChangeNothing(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder, standby := c.holdSteadily(), c.b.Acquire(volume)
		replies := c.Block(to(c.a))
		c.RunFor(15 * time.Second)
		again := c.a.Acquire(volume)
		c.RunFor(time.Millisecond)
		replies.Remove()
		replies.Deliver()
		replies.Deliver()
		if c.RunFor(leaseDuration); holder.IsHeld() || again.Token() != 0 {
			c.t.Errorf("IsHeld() = %t for the old claim, and the new claim has token %d", holder.IsHeld(), again.Token())
		}
		c.requireHeld(standby)
	})
}

// The holder's engine never runs again, as when its event loop blocks or its host is suspended.
func TestStalledHolderStopsByItsDeadline(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder, standby := c.holdSteadily(), c.b.Acquire(volume)
		c.Capture(from(c.a), isRenewal).WaitForMatch(leaseDuration)
		c.a.Host().Pause(false)
		c.RunUntil(holder.GetReferenceDeadline() - 1)
		c.requireHeld(holder)
		if c.RunFor(1); holder.IsHeld() {
			c.t.Fatal("the lease is valid at its deadline")
		}
		c.requireTakeover(holder, standby)
	})
}

func TestFirstCheckAfterSuspendFails(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		c.a.Host().Pause(false)
		c.RunFor(30 * time.Second)
		c.a.Host().Resume()
		if holder.IsHeld() {
			c.t.Fatal("the lease is valid after a suspend of 30s")
		}
	})
}

func TestDeafHolderAndDeadProposerDelayTakeoverAtMostFiveSeconds(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		c.Block(to(c.a))
		c.Block(from(c.a), withKind(wire.KindRelease))
		c.b.Acquire(volume)
		c.Block(to(c.b), withKind(wire.KindAccept)).WaitForMatch(3 * leaseDuration)
		c.b.Stop()
		c.requireTakeover(holder, c.AddServer("c").Acquire(volume))
	})
}

func TestNewTermGrowsToFullDurationInSteps(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.a.Hold(volume)
		// The stamp loses the drift margin of the time since the last reply (R8).
		fullDuration := paxoslease.DivideByDrift(leaseDuration - renewInterval + paxoslease.DivideByDrift(renewInterval))
		c.RunUntilTrue("the term has its full duration", leaseDuration, func() bool {
			return holder.GetReferenceDeadline()-c.Now() >= fullDuration-10*time.Millisecond
		})
	})
}

// Each renewal adds renew_interval + 0.5 s to the term, and the drift margin takes 2% of it away. If
// that left no gain below lease_duration, a holder would renew again at once for ever (R7).
func TestEveryValidTimingReachesSteadyState(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		for _, lease := range []time.Duration{placement.MinLeaseDuration, 10 * time.Second, 30 * time.Second, time.Minute, placement.MaxLeaseDurationLimit} {
			for _, interval := range []time.Duration{0, placement.MinRenewInterval, 500 * time.Millisecond, time.Second} {
				timing := placement.Timing{LeaseDuration: lease, RenewInterval: interval}.ApplyDefaults()
				if timing.Validate() != nil {
					continue
				}
				bed := testbed.New(t, 3, timing)
				holder := bed.AddServer("a").Hold(volume)
				bed.RunFor(2 * timing.RenewInterval)
				renewals := bed.Capture(to(bed.Acceptors[0]), isRenewal)
				if bed.RunFor(3 * timing.RenewInterval); len(renewals.Packets) > 3*5 || !holder.IsHeld() {
					t.Errorf("%+v: %d renewals in 3 intervals, IsHeld() = %t", timing, len(renewals.Packets), holder.IsHeld())
				}
			}
		}
	})
}

func TestRenewalAfterStoppedClockCountsOnlyTimeThatAcceptorsHold(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		c.waitForRenewal(holder)
		c.a.Host().Pause(true)
		c.RunFor(2 * time.Second)
		c.Block(from(c.a), matchAfterFirst(isRenewal))
		c.a.Host().Resume()
		// The report of a standby would correct the clock sample before the renewal.
		c.RunFor(renewInterval + time.Second)
		c.requireTakeover(holder, c.b.Acquire(volume))
	})
}
