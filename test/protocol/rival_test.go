package protocol

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/sim/testbed"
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
	c := newCell(t)
	// Only acceptor 2 gets the renewal, so its record outlasts the first grant on the others by 3.5 s.
	c.Block(from(c.a), isRenewal, func(packet testbed.Packet) bool { return packet.To != c.Acceptors[2].Address() })
	c.a.Hold(volume)
	c.RunFor(time.Millisecond)
	c.a.Stop()
	c.RunFor(2 * time.Second)
	c.Block(from(c.b), to(c.Acceptors[0]), isRenewal)
	promises := c.Block(from(c.Acceptors[0]), withKind(wire.KindPromise))
	holder := c.b.Acquire(volume)
	promises.WaitForMatch(time.Second)
	promises.Remove()
	c.RunUntilTrue("b holds", time.Second, holder.IsHeld)
	c.RunFor(leaseDuration)
	c.requireHeld(holder)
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
