package protocol

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

func TestWaitersAreResynchronizedAfterAcceptorRestarts(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		standby := c.addStandby(c.b, 0)
		for _, acceptor := range c.Acceptors {
			acceptor.Restart()
			c.RunFor(c.GetRestartWait() + 2*renewInterval)
			c.requireWaiterCount(1)
		}
		c.requireHeld(holder)
		holder.Release()
		c.RunUntilTrue("b holds", promptHandover, standby.IsHeld)
	})
}

func TestWaitersAreResynchronizedOnlyAfterSessionTimeout(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		standby := c.addStandby(c.b, 0)
		for expectedCount, duration := range []time.Duration{leaseDuration, time.Minute} {
			cut := c.Block(involving(c.b))
			c.RunFor(duration)
			c.requireWaiterCount(1 - expectedCount)
			cut.Remove()
			requests := c.Capture(from(c.b), to(c.Acceptors[0]))
			c.RunFor(time.Second)
			c.requireWaiterCount(1)
			if count := countEntries(requests, wire.KindPrepare); count != expectedCount {
				c.t.Errorf("%d prepares after a partition of %s, expected %d", count, duration, expectedCount)
			}
		}
		holder.Release()
		c.RunUntilTrue("b holds", promptHandover, standby.IsHeld)
	})
}

func TestRepliesOfEarlierSessionAreIgnored(t *testing.T) {
	runOnCells(t, func(c *cell) {
		c.holdSteadily()
		replies := c.Capture(from(c.Acceptors[0]), to(c.b))
		c.addStandby(c.b, 0)
		replies.Remove()
		c.Acceptors[0].Restart()
		c.RunFor(2 * leaseDuration)
		prepares := c.Capture(withKind(wire.KindPrepare))
		replies.Deliver()
		c.RunFor(leaseDuration)
		c.requireWaiterCount(1)
		if len(prepares.Packets) != 0 {
			c.t.Errorf("the replays caused %d prepares, expected 0", len(prepares.Packets))
		}
	})
}

func TestUnacknowledgedWithdrawalEndsSession(t *testing.T) {
	runOnCells(t, func(c *cell) {
		c.holdSteadily()
		other := c.b.Hold(testbed.MakeVolume(1))
		c.StripKind(wire.KindRelease)
		c.addStandby(c.b, 0).Release()
		c.RunFor(leaseDuration + timing.SessionTimeout + 2*renewInterval)
		c.requireWaiterCount(0)
		c.RunFor(2 * leaseDuration)
		c.requireHeld(other)
	})
}

// R10. The group expires at acceptor 2, and only the other term is attached to its next instance.
func TestExpiredGroupInstanceDoesNotSupportItsTerms(t *testing.T) {
	runOnCells(t, func(c *cell) {
		other := c.a.Acquire(testbed.MakeVolume(1))
		holder := c.holdSteadily()
		cut := c.Block(from(c.a), to(c.Acceptors[2]))
		c.RunFor(leaseDuration + time.Second)
		c.StripEntries(func(_ testbed.Packet, entry wire.Entry) bool {
			return entry.Kind == wire.KindRenew && entry.Key == volume.Key
		})
		cut.Remove()
		c.Block(from(c.a), to(c.Acceptors[0]))
		c.requireTakeover(holder, c.b.Acquire(volume))
		c.requireHeld(other)
	})
}

// The server's first claim ends before any acceptor has answered.
func TestUnestablishedSessionDoesNotWaitForTick(t *testing.T) {
	t.Parallel()
	testbed.RunSeeds(t, 4, func(t *testing.T) {
		b := testbed.New(t, 5, placement.Timing{})
		server := b.AddServer("server")
		partition := b.Block(testbed.MatchNode(server))
		first := server.Acquire(testbed.MakeVolume(1))
		b.RunFor(time.Millisecond)
		first.Release()
		b.RunFor(5 * time.Second)
		partition.Remove()
		server.Submit(func(clock.Instant) {}) // Any event lets the overdue tick pass.
		b.RunFor(time.Millisecond)
		b.RunUntilTrue("the server holds", 500*time.Millisecond, server.Acquire(testbed.MakeVolume(2)).IsHeld)
	})
}
