package protocol

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/clientengine"
	"github.com/jinhae-cloud/volease/internal/engine/proposer"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
)

func (c *cell) requireWaiterCount(expected int) {
	c.t.Helper()
	for index, acceptor := range c.Acceptors {
		if count := acceptor.Inspect(volume).WaiterCount; count != expected {
			c.t.Fatalf("acceptor %d has %d waiters, expected %d", index, count, expected)
		}
	}
}

// S1.
func TestStandbyRegistersOnceThroughChangesOfHolder(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		c := newRankedCell(t)
		requests := c.Capture(from(c.third), withEntry(func(entry wire.Entry) bool { return entry.Kind.HasKey() }))
		c.requireWaiterCount(2)
		c.holder.Release()
		c.RunFor(time.Minute)
		c.requireWaiterCount(1)
		if len(requests.Packets) != 0 {
			t.Errorf("the standby sent %d requests for its volume, expected 0", len(requests.Packets))
		}
		c.second.Release()
		c.RunFor(time.Millisecond)
		c.requireWaiterCount(0)
	})
}

// S1. The replays outlast the tombstone of the withdrawal.
func TestDelayedPrepareDoesNotUndoWithdrawal(t *testing.T) {
	runOnCells(t, func(c *cell) {
		c.holdSteadily()
		prepares := c.Capture(from(c.b), withKind(wire.KindPrepare))
		standby := c.b.Acquire(volume)
		prepares.WaitForMatch(time.Second)
		standby.Release()
		for range 20 {
			c.RunFor(time.Second)
			prepares.Deliver()
			c.requireWaiterCount(0)
		}
	})
}

// S2.
func TestExpiryPushesOnePromisePerMemberToFirstWaiter(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		c := newRankedCell(t)
		promises := c.Capture(isPromise)
		c.a.Stop()
		c.requireTakeover(c.holder, c.first)
		c.RunFor(leaseDuration)
		if lag := c.first.GrantedAt - c.holder.GetReferenceDeadline(); len(promises.Packets) != len(c.Acceptors) || lag > 205*time.Millisecond {
			t.Errorf("%d promises and a lag of %s, expected %d and at most 205ms", len(promises.Packets), lag, len(c.Acceptors))
		}
	})
}

// S2.
func TestAcceptanceRevokesPromise(t *testing.T) {
	runOnCells(t, func(c *cell) {
		c.Block(from(c.b), to(c.Acceptors[1]))
		cut := c.Block(from(c.b), to(c.Acceptors[2]))
		c.b.Acquire(volume)
		c.Capture(to(c.b), isPromise).WaitForMatch(time.Second)
		c.AddPeer("other").Ask(c.Acceptors[0], wire.Entry{Kind: wire.KindPropose, Key: volume.Key, Counter: 9, Duration: leaseDuration})
		proposes := c.Capture(from(c.b), withKind(wire.KindPropose))
		cut.Remove()
		c.Capture(from(c.Acceptors[2]), isPromise).WaitForMatch(time.Second)
		c.RunFor(time.Second)
		if len(proposes.Packets) != 0 {
			c.t.Error("b proposed with a revoked promise")
		}
	})
}

// S4.
func TestPromisesAccumulateBehindCrashedWaiters(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		for crashedCount, expected := range []time.Duration{0, timing.SecondWaiterDelay, timing.OtherWaitersDelay, timing.OtherWaitersDelay + timing.RepeatInterval} {
			c := newCell(t)
			holder := c.holdSteadily()
			standby := c.addStandby(c.b, 1)
			for range crashedCount {
				crashed := c.AddServer("crashed")
				crashed.Acquire(volume)
				c.RunFor(10 * time.Millisecond)
				crashed.Stop()
			}
			holder.Release()
			if delay := c.RunUntilTrue("b holds", time.Second, standby.IsHeld); delay < expected || delay > expected+promptHandover {
				t.Errorf("the handover behind %d crashed waiters took %s, expected %s", crashedCount, delay, expected)
			}
		}
	})
}

// S5.
func TestSplitVoteIsResolvedWithinOneSecond(t *testing.T) {
	runOnCells(t, func(c *cell) {
		c.Acceptors[2].Stop()
		proposes := c.Block(withKind(wire.KindPropose))
		first := c.a.StartTry(volume)
		second := c.b.StartTry(volume)
		c.RunFor(2 * time.Millisecond)
		proposes.Deliver(from(c.a), to(c.Acceptors[0]))
		proposes.Deliver(from(c.b), to(c.Acceptors[1]))
		proposes.Remove()
		c.RunUntilTrue("a or b holds", time.Second, func() bool { return first.IsHeld() || second.IsHeld() })
	})
}

// S5.
func TestProposerGivesUpWhenMajorityIsSilent(t *testing.T) {
	runOnCells(t, func(c *cell) {
		c.Block(to(c.a), matchAfterFirst(isPromise))
		c.a.Acquire(volume)
		c.Capture(from(c.a), withKind(wire.KindRelease)).WaitForMatch(6 * timing.MinLossTimeout)
	})
}

const longFirstGrant = 3500 * time.Millisecond

// S7.
func TestFirstGrantIsShortOnlyWithFurtherCandidate(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		c := newRankedCell(t)
		requireFirstGrant := func(holder *testbed.Claim, expected time.Duration) {
			proposes := c.Capture(withKind(wire.KindPropose))
			holder.Release()
			c.RunFor(time.Second)
			_, entries := proposes.Packets[0].Decode()
			if duration := entries[len(entries)-1].Duration; duration != expected {
				t.Errorf("the first grant is %s, expected %s", duration, expected)
			}
		}
		requireFirstGrant(c.holder, time.Second+3*2*testbed.Delay)
		requireFirstGrant(c.first, longFirstGrant)
	})
}

// S8.
func TestHasStandbyFollowsWaiters(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		hasNoStandby := func() bool { return !holder.HasStandby() }
		standby := c.b.Acquire(volume)
		c.RunUntilTrue("a has a standby", time.Second, holder.HasStandby)
		standby.Release()
		c.RunUntilTrue("the withdrawal is reported", time.Second, hasNoStandby)
		c.b.Acquire(volume)
		c.RunUntilTrue("a has a standby again", time.Second, holder.HasStandby)
		c.b.Stop()
		c.RunUntilTrue("the end of the session is reported", time.Minute, hasNoStandby)
	})
}

// S8.
func TestTryIsAnsweredAtOnceWithoutRegistering(t *testing.T) {
	runOnCells(t, func(c *cell) {
		c.holdSteadily()
		try := c.b.StartTry(volume)
		c.RunUntilTrue("the try ends", time.Millisecond, func() bool { return try.EndReason == proposer.EndHeldElsewhere })
		c.requireWaiterCount(0)
	})
}

// S8.
func TestTryFailsAtOnceBeforeFirstRenewal(t *testing.T) {
	runOnCells(t, func(c *cell) {
		c.b.Try(testbed.MakeVolume(1))
		c.holdSteadily().Release()
		c.a.Hold(volume)
		try := c.b.StartTry(volume)
		c.RunUntilTrue("the try ends", time.Millisecond, func() bool { return try.EndReason == proposer.EndHeldElsewhere })
	})
}

// S8, bug 1041. The holder has withdrawn a prepare before its term, which has had no renewal.
func TestTryFailsAtOnceAfterHolderHasWithdrawnPrepare(t *testing.T) {
	runOnCells(t, func(c *cell) {
		first := c.b.Hold(volume)
		withdrawn := c.a.Acquire(volume)
		c.RunFor(leaseDuration)
		withdrawn.Release()
		first.Release()
		c.RunFor(time.Second)
		c.a.Hold(volume)
		try := c.b.StartTry(volume)
		c.RunUntilTrue("the try ends", time.Millisecond, func() bool { return try.EndReason == proposer.EndHeldElsewhere })
	})
}

// registerTry starts a try of a at the free record, 20 ms before the propose of the standby b arrives.
func (c *cell) registerTry() (try, standby *testbed.Claim) {
	c.t.Helper()
	const oneWayDelay = 20 * time.Millisecond
	c.delayLinks(c.b, oneWayDelay)
	c.a.Try(testbed.MakeVolume(1))
	first := c.AddServer("c").Hold(volume)
	standby = c.b.Acquire(volume)
	c.RunFor(leaseDuration)
	first.Release()
	c.RunFor(oneWayDelay / 2)
	try = c.a.StartTry(volume)
	c.RunFor(oneWayDelay / 2)
	c.requireWaiterCount(2)
	return try, standby
}

// S8, bug 1041.
func TestRegisteredTryFailsWhenStandbyWins(t *testing.T) {
	runOnCells(t, func(c *cell) {
		try, standby := c.registerTry()
		c.RunUntilTrue("the standby wins", time.Second, standby.IsHeld)
		if standby.HasStandby() || try.EndReason != proposer.EndHeldElsewhere {
			c.t.Fatalf("the try is a standby: HasStandby is %t and its end reason is %d, expected false and EndHeldElsewhere", standby.HasStandby(), try.EndReason)
		}
	})
}

// G3, G6. The record is free, so the push must not report a holder.
func TestRegisteredTryIsRefusedAsStaleAfterRecovery(t *testing.T) {
	c := newCell(t)
	renewal := wire.Entry{Kind: wire.KindRenew, Key: volume.Key, Counter: 1, Duration: time.Second, Generation: firstGeneration.ComputeNext(1)}
	c.askAll(c.AddPeer("holder"), renewal, wire.KindAccept)
	try, acceptor := c.AddPeer("try"), c.Acceptors[0]
	acceptor.Restart()
	c.Acceptors[1].RefusesRecoveryReads = true
	c.RunFor(c.GetRestartWait() + time.Second)
	try.Ask(acceptor, wire.Entry{Kind: wire.KindPrepare, Flags: wire.FlagTry | wire.FlagRegister, Key: volume.Key, Counter: 2, Generation: firstGeneration})
	c.Acceptors[1].RefusesRecoveryReads = false
	c.RunUntilTrue("the try gets a push", leaseDuration, func() bool { return len(try.Pushes) > 0 })
	if push := try.Pushes[0]; push.Kind != wire.KindRefuse || wire.Refusal(push.Position) != wire.RefusalStaleGeneration {
		t.Errorf("the push is %q, expected a refusal with RefusalStaleGeneration", &push)
	}
}

// S8.
func TestCancelledTryWithdrawsItsWaiter(t *testing.T) {
	runOnCells(t, func(c *cell) {
		try, _ := c.registerTry()
		try.Release()
		c.RunFor(10 * time.Millisecond)
		c.requireWaiterCount(1)
	})
}

// S8.
func TestSuspendedServerWithdrawsAndRegistersAgain(t *testing.T) {
	runOnCells(t, func(c *cell) {
		c.holdSteadily()
		server := c.AddServer("monitored", func(config *clientengine.Config) { config.KeepAliveTimeout = time.Second })
		server.Acquire(volume)
		for range 2 {
			c.RunFor(500 * time.Millisecond)
			c.requireWaiterCount(1)
			c.RunFor(time.Second)
			c.requireWaiterCount(0)
			server.Engine.KeepAlive(server.Host().Now())
		}
	})
}
