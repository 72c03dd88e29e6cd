package protocol

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/timing"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
)

func TestDelayedRenewalAndReleaseOfEarlierTermAreHarmless(t *testing.T) {
	runOnCells(t, func(c *cell) {
		first := c.a.Hold(volume)
		// The move to another group renews the term by a request of its own.
		c.holdGroup()[0].Abandon()
		renewals := c.Block(from(c.a), isJoin)
		renewals.WaitForMatch(leaseDuration)
		renewals.Remove()
		releases := c.Block(from(c.a), withKind(wire.KindRelease))
		first.Release()
		releases.WaitForMatch(time.Second)
		releases.Remove()
		holder := c.a.Hold(volume)
		renewals.Deliver()
		releases.Deliver()
		c.requireProtected(holder)
	})
}

func TestDelayedReleaseAcrossCellRestartIsHarmless(t *testing.T) {
	runOnCells(t, func(c *cell) {
		for index := range 6 {
			c.a.Hold(testbed.MakeVolume(1 + index)).Release()
		}
		first := c.a.Hold(volume)
		c.RunFor(time.Second)
		delayed := c.Block(from(c.a), withKind(wire.KindRelease), matchCounter(first.Token()))
		first.Release()
		c.RunFor(time.Second)
		c.RestartCell()
		// The replies tell a that the cell has seen no counter.
		c.RunFor(leaseDuration)
		c.a.Try(testbed.MakeVolume(1)).Release()
		holder := c.holdSteadily()
		delayed.Deliver()
		c.requireProtected(holder)
	})
}

func TestRivalsReleaseDoesNotBlockHolder(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.a.Hold(volume)
		// The move to another group renews the term by a request of its own.
		c.holdGroup()[0].Abandon()
		c.askAll(c.AddPeer("loser"), wire.Entry{Kind: wire.KindRelease, Key: volume.Key, Counter: holder.Token() + 1}, wire.KindReleased)
		c.requireProtected(holder)
		c.RunFor(2 * leaseDuration)
		c.requireHeld(holder)
	})
}

func TestRelayedTombstoneOfEarlierBallotIsHarmless(t *testing.T) {
	runOnCells(t, func(c *cell) {
		first := c.a.Hold(volume)
		first.Release()
		holder := c.a.Hold(volume)
		c.RunFor(10 * time.Millisecond)
		// Each reply to b has the tombstone of the first ballot, and the live second one.
		c.requireProtected(holder)
		c.askAll(c.AddPeer("relay"), wire.Entry{Kind: wire.KindForwardRelease, Key: volume.Key, Ballot: first.GetBallot()}, 0)
		c.requireProtected(holder)
	})
}

func TestTombstoneBlocksDelayedRenewal(t *testing.T) {
	runOnCells(t, func(c *cell) {
		renewals := c.Capture(from(c.a), withKind(wire.KindRenew))
		holder := c.a.Hold(volume)
		c.holdGroup()[0].Abandon()
		renewals.WaitForMatch(leaseDuration)
		holder.Release()
		c.RunFor(leaseDuration - time.Second)
		renewals.Deliver()
		if record := c.Acceptors[0].Inspect(volume); record.Holder != "" {
			c.t.Errorf("a delayed renewal restored the released record: %+v", record)
		}
	})
}

// releaseWithoutAcceptor2 leaves a live record of a, which has exited, on acceptor 2 only.
func (c *cell) releaseWithoutAcceptor2() {
	c.t.Helper()
	holder := c.holdSteadily()
	c.waitForRenewal(holder)
	c.Block(from(c.a), to(c.Acceptors[2]))
	holder.Release()
	c.RunUntilTrue("the release is complete", time.Second, func() bool { return holder.IsReleaseComplete })
	c.a.Stop()
}

func TestProposerRelaysMissedRelease(t *testing.T) {
	runOnCells(t, func(c *cell) {
		c.releaseWithoutAcceptor2()
		c.Acceptors[0].Stop()
		winner := c.b.Acquire(volume)
		c.RunUntilTrue("b holds", timing.ReviewInterval+10*time.Millisecond, winner.IsHeld)
		c.RunFor(2 * leaseDuration)
		c.requireHeld(winner)
	})
}

func TestHolderRelaysMissedRelease(t *testing.T) {
	runOnCells(t, func(c *cell) {
		c.releaseWithoutAcceptor2()
		// b wins on acceptors 0 and 1, and 0 crashes before the first renewal.
		cut := c.Block(from(c.b), to(c.Acceptors[2]))
		c.Block(to(c.Acceptors[0]), isRenewal)
		winner := c.b.Hold(volume)
		cut.Remove()
		c.Acceptors[0].Stop()
		c.RunFor(2 * leaseDuration)
		c.requireHeld(winner)
	})
}

// S6. In a drain, most promises have no tombstone.
func TestBlockedHolderAsksForMissedRelease(t *testing.T) {
	runOnCells(t, func(c *cell) {
		var holders, standbys []*testbed.Claim
		for index := range 200 {
			holders = append(holders, c.a.Hold(testbed.MakeVolume(index)))
			standbys = append(standbys, c.b.Acquire(testbed.MakeVolume(index)))
		}
		c.RunFor(2 * leaseDuration)
		c.waitForRenewal(holders[0])
		c.Block(from(c.a), to(c.Acceptors[2]))
		for _, holder := range holders {
			holder.Release()
		}
		c.RunFor(250 * time.Millisecond)
		c.a.Stop()
		c.Acceptors[0].Stop()
		c.RunFor(leaseDuration)
		for _, standby := range standbys {
			c.requireHeld(standby)
		}
	})
}

func TestLostPromiseIsRepeated(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder, standby := c.holdSteadily(), c.b.Acquire(volume)
		c.RunFor(leaseDuration)
		c.Block(involving(c.a), involving(c.b))
		lost := c.Block(to(c.b))
		holder.Release()
		c.RunFor(400 * time.Millisecond)
		lost.Remove()
		c.RunUntilTrue("b holds", 600*time.Millisecond, standby.IsHeld)
	})
}

func TestLostReleaseIsRetransmittedUntilMajorityAcknowledges(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		c.Block(from(c.a), to(c.Acceptors[2]))
		lost := c.Block(from(c.a), to(c.Acceptors[1]))
		holder.Release()
		if c.RunFor(time.Second); holder.IsHeld() || holder.IsReleaseComplete {
			c.t.Fatalf("with one acknowledgement, IsHeld() = %t and IsReleaseComplete = %t", holder.IsHeld(), holder.IsReleaseComplete)
		}
		lost.Remove()
		c.RunUntilTrue("the release is complete", time.Second, func() bool { return holder.IsReleaseComplete })
	})
}

func TestProposerThatGivesUpReleasesItsBallot(t *testing.T) {
	runOnCells(t, func(c *cell) {
		acceptances := c.Block(to(c.a), withKind(wire.KindAccept))
		claim := c.a.Acquire(volume)
		acceptances.WaitForMatch(time.Second)
		claim.Release()
		c.RunUntilTrue("b holds", 50*time.Millisecond, c.b.Acquire(volume).IsHeld)
	})
}

func TestDelayedRenewalDoesNotLowerBallot(t *testing.T) {
	runOnCells(t, func(c *cell) {
		owner := c.AddPeer("owner")
		c.askAll(owner, wire.Entry{Kind: wire.KindPropose, Key: volume.Key, Counter: 2, Duration: leaseDuration}, wire.KindAccept)
		for _, acceptor := range c.Acceptors {
			owner.Ask(acceptor, wire.Entry{Kind: wire.KindRenew, Key: volume.Key, Counter: 1, Duration: leaseDuration})
		}
		c.askAll(owner, wire.Entry{Kind: wire.KindRelease, Key: volume.Key, Counter: 1}, wire.KindReleased)
		if c.b.Try(volume).IsHeld() {
			c.t.Error("overlap: b won during the term of ballot 2")
		}
	})
}

// b learns of a's release of another volume only after it has reused that volume's handle for volume.
func TestDelayedTombstoneIsNotForwardedForAnotherVolume(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.holdSteadily()
		released := c.a.Hold(testbed.MakeVolume(1))
		released.Release()
		c.RunFor(time.Millisecond)
		tombstones := c.Capture(to(c.b), withKind(wire.KindTombstone))
		c.b.Hold(released.Volume).Release()
		c.RunFor(time.Millisecond)
		// A try without answers asks again, and forwards the releases that it knows.
		lost := c.Block(to(c.b))
		c.Schedule(c.Now()+100*time.Millisecond, lost.Remove)
		c.b.StartTry(volume)
		c.RunFor(time.Millisecond)
		tombstones.Deliver()
		c.RunFor(2 * leaseDuration)
		c.requireHeld(holder)
	})
}

func TestGroupReleaseHandsOverDrainedTerms(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holders := acquireRange(c.a, 0, 8)
		c.RunFor(leaseDuration)
		standbys := acquireRange(c.b, 0, len(holders))
		c.RunFor(time.Second)
		c.StripKind(wire.KindRelease)
		for _, holder := range holders {
			holder.Release()
		}
		for _, standby := range standbys {
			c.RunUntilTrue("b holds", promptHandover, standby.IsHeld)
		}
	})
}

func TestGroupReleaseSparesTermsThatHaveNotEnded(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		for _, isAbandoned := range []bool{false, true} {
			c := newCell(t)
			holders := acquireRange(c.a, 0, 8)
			c.RunFor(leaseDuration)
			acquireRange(c.b, 0, len(holders))
			if isAbandoned {
				holders[0].Abandon()
			}
			for _, holder := range holders[1:] {
				holder.Release()
			}
			c.RunFor(time.Second)
			c.requireHeld(holders[0])
		}
	})
}
