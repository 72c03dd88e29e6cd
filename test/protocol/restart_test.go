package protocol

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
)

func TestRestartInBareMajorityGivesNoOverlap(t *testing.T) {
	runOnCells(t, func(c *cell) {
		c.setWorstCaseDrift()
		c.Block(involving(c.a), involving(c.Acceptors[2]))
		holder := c.holdSteadily()
		c.waitForRenewal(holder)
		c.Block(involving(c.a))
		c.Acceptors[1].Restart()
		c.requireTakeover(holder, c.b.Acquire(volume))
	})
}

func TestRestartWaitRefusesEveryVoteButRecordsReleases(t *testing.T) {
	runOnCells(t, func(c *cell) {
		peer, acceptor := c.AddPeer("peer"), c.Acceptors[0]
		acceptor.Restart()
		c.RunFor(leaseDuration*101/100 - 10*time.Millisecond)
		for _, kind := range []wire.Kind{wire.KindPrepare, wire.KindPropose, wire.KindRenew, wire.KindRenewGroup} {
			answer := peer.Ask(acceptor, wire.Entry{Kind: kind, Flags: wire.FlagTry, Key: volume.Key, Counter: 1, Duration: time.Second})
			if wire.Refusal(answer.Position) != wire.RefusalRestartWait {
				c.t.Errorf("the answer to kind %d is %q, expected RefusalRestartWait", kind, &answer)
			}
		}
		c.askAll(peer, wire.Entry{Kind: wire.KindRelease, Key: volume.Key, Counter: 1}, wire.KindReleased)
		c.RunFor(10 * time.Millisecond)
		c.askAll(peer, wire.Entry{Kind: wire.KindRenew, Key: volume.Key, Counter: 1, Duration: time.Second}, wire.KindReject)
		c.askAll(peer, wire.Entry{Kind: wire.KindPropose, Key: volume.Key, Counter: 2, Duration: time.Second}, wire.KindAccept)
	})
}

func TestDurationAboveMaximumIsRefused(t *testing.T) {
	runOnCells(t, func(c *cell) {
		request := wire.Entry{Kind: wire.KindRenew, Key: volume.Key, Counter: 1, Duration: leaseDuration + time.Microsecond}
		c.askAll(c.AddPeer("peer"), request, wire.KindRefuse)
	})
}

func TestHolderSurvivesRollingRestartWhileRivalPrepares(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		for _, acceptor := range c.Acceptors {
			acceptor.Restart()
			// The rival reaches the restarted acceptor first, and gets its promise.
			cut := c.Block(from(c.a), to(acceptor))
			c.RunFor(c.GetRestartWait())
			c.b.Try(volume)
			cut.Remove()
			for end := c.Now() + 2*renewInterval; c.Now() < end; c.RunFor(100 * time.Millisecond) {
				c.b.Try(volume)
			}
			c.requireHeld(holder)
		}
		c.requireProtected(holder)
	})
}

func TestRequestForEarlierIncarnationIsRetriedAtOnce(t *testing.T) {
	runOnCells(t, func(c *cell) {
		c.a.Hold(testbed.MakeVolume(1)).Release()
		c.RunFor(time.Second)
		c.RestartCell()
		refusals := c.Capture(to(c.a), withKind(wire.KindRefuse))
		holder := c.holdSteadily()
		cut := c.Block(from(c.a), to(c.Acceptors[0]))
		c.Acceptors[0].Restart()
		c.RunFor(c.GetRestartWait())
		c.waitForRenewal(holder)
		cut.Remove()
		c.Capture(from(c.a), to(c.Acceptors[0]), isRenewal).WaitForMatch(leaseDuration)
		if c.RunFor(2 * time.Millisecond); c.Acceptors[0].Inspect(volume).Holder != "a" {
			c.t.Errorf("acceptor 0 was not refilled within 2ms of the first renewal, after %d refusals", len(refusals.Packets))
		}
	})
}

func TestReplayedRenewalsCannotPinLease(t *testing.T) {
	runOnCells(t, func(c *cell) {
		renewals := c.Capture(from(c.a), isRenewal)
		holder, standby := c.holdSteadily(), c.b.Acquire(volume)
		c.a.Stop()
		for end := holder.GetReferenceDeadline() + time.Second; c.Now() < end; c.RunFor(500 * time.Millisecond) {
			renewals.Deliver()
		}
		if !standby.IsHeld() {
			c.t.Error("the replays pinned the lease")
		}
	})
}

// After a power cycle an acceptor's clock starts over, so an old stamp looks recent.
func TestReplayAcrossRestartCannotPinLease(t *testing.T) {
	runOnCells(t, func(c *cell) {
		renewals := c.Capture(from(c.a), isRenewal)
		c.holdSteadily()
		c.a.Stop()
		for _, acceptor := range c.Acceptors {
			acceptor.Stop()
			acceptor.Host().SetClock(1)
		}
		c.RestartCell()
		renewals.Deliver()
		if rival := c.b.Try(volume); !rival.IsHeld() {
			c.t.Errorf("the replays pinned the lease: the try of b ended with reason %d", rival.EndReason)
		}
	})
}

func TestStampOfOtherIncarnationIsRefused(t *testing.T) {
	runOnCells(t, func(c *cell) {
		peer := c.AddPeer("peer")
		header := peer.OpenSession(c.Acceptors[0])
		header.Stamp.Incarnation++
		request := wire.Entry{Kind: wire.KindRenew, Key: volume.Key, Counter: 1, Epoch: c.Map.Cells[0].Epoch, Duration: time.Second}
		replies := peer.Exchange(c.Acceptors[0].Address(), header, request)
		if len(replies) != 1 || wire.Refusal(replies[0].Position) != wire.RefusalStaleStamp {
			c.t.Errorf("replies = %+v, expected RefusalStaleStamp", replies)
		}
	})
}
