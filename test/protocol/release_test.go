package protocol

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/transport"
	"github.com/jinhae-cloud/volease/internal/wire"
)

func TestDelayedRenewalAndReleaseOfEarlierTermAreHarmless(t *testing.T) {
	c := newCell(t)
	delayed := c.Block(from(c.a), withKind(wire.KindRenew, wire.KindRelease), matchCounter(1))
	c.a.Hold(volume).Release()
	holder := c.a.Acquire(volume)
	c.RunUntilTrue("a holds again", 2*time.Second, holder.IsHeld)
	c.RunFor(10 * time.Millisecond)
	delayed.Deliver(withKind(wire.KindRenew))
	delayed.Deliver(withKind(wire.KindRelease))
	c.requireProtected(holder)
}

func TestDelayedReleaseAcrossCellRestartIsHarmless(t *testing.T) {
	c := newCell(t)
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
	c.a.Lookup(volume)
	holder := c.holdSteadily()
	delayed.Deliver()
	c.requireProtected(holder)
}

func TestRivalsReleaseDoesNotBlockHolder(t *testing.T) {
	runInBothRenewalModes(t, func(c *cell) {
		holder := c.holdSteadily()
		c.askAll(c.AddPeer("loser"), wire.Entry{Kind: wire.KindRelease, Key: volume.Key, Counter: holder.Token() + 1}, wire.KindReleased)
		c.requireProtected(holder)
		c.RunFor(2 * leaseDuration)
		c.requireHeld(holder)
	})
}

func TestRelayedTombstoneOfEarlierBallotIsHarmless(t *testing.T) {
	c := newCell(t)
	first := c.a.Hold(volume)
	first.Release()
	holder := c.a.Hold(volume)
	c.RunFor(10 * time.Millisecond)
	// Each reply to b has the tombstone of the first ballot, and the live second one.
	c.requireProtected(holder)
	c.askAll(c.AddPeer("relay"), wire.Entry{Kind: wire.KindRelayRelease, Key: volume.Key, Ballot: first.GetBallot()}, 0)
	c.requireProtected(holder)
}

func TestTombstoneBlocksDelayedRenewal(t *testing.T) {
	c := newCell(t)
	renewals := c.Capture(from(c.a), withKind(wire.KindRenew))
	holder := c.a.Hold(volume)
	c.RunFor(10 * time.Millisecond)
	holder.Release()
	c.RunFor(leaseDuration - time.Second)
	renewals.Deliver()
	if record := c.Acceptors[0].Inspect(volume); record.Holder != "" {
		t.Errorf("a delayed renewal restored the released record: %+v", record)
	}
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
	c := newCell(t)
	c.releaseWithoutAcceptor2()
	c.Acceptors[0].Stop()
	winner := c.b.Acquire(volume)
	c.RunUntilTrue("b holds", 10*time.Millisecond, winner.IsHeld)
	c.RunFor(2 * leaseDuration)
	c.requireHeld(winner)
}

func TestHolderRelaysMissedRelease(t *testing.T) {
	c := newCell(t)
	c.releaseWithoutAcceptor2()
	c.b.Hold(testbed.MakeVolume(1)) // b learns the counters, so it is not rejected and renews after its grant.
	// b wins on acceptors 0 and 1, and 0 crashes before the first renewal.
	c.Block(to(c.Acceptors[2]), func(packet testbed.Packet) bool { return packet.Class == transport.ClassAcquisition })
	c.Block(to(c.Acceptors[0]), isRenewal)
	winner := c.b.Hold(volume)
	c.Acceptors[0].Stop()
	c.RunFor(2 * leaseDuration)
	c.requireHeld(winner)
}

func TestLostNoticeIsRepeated(t *testing.T) {
	c := newCell(t)
	holder, standby := c.holdSteadily(), c.b.Acquire(volume)
	c.RunFor(leaseDuration)
	c.Block(involving(c.a), involving(c.b))
	lost := c.Block(to(c.b))
	holder.Release()
	c.RunFor(400 * time.Millisecond)
	lost.Remove()
	c.RunUntilTrue("b holds", 600*time.Millisecond, standby.IsHeld)
}

func TestLostReleaseIsRetransmittedUntilMajorityAcknowledges(t *testing.T) {
	c := newCell(t)
	holder := c.holdSteadily()
	c.Block(from(c.a), to(c.Acceptors[2]))
	lost := c.Block(from(c.a), to(c.Acceptors[1]))
	holder.Release()
	if c.RunFor(time.Second); holder.IsHeld() || holder.IsReleaseComplete {
		t.Fatalf("with one acknowledgement, IsHeld() = %t and IsReleaseComplete = %t", holder.IsHeld(), holder.IsReleaseComplete)
	}
	lost.Remove()
	c.RunUntilTrue("the release is complete", time.Second, func() bool { return holder.IsReleaseComplete })
}

func TestProposerThatGivesUpReleasesItsBallot(t *testing.T) {
	c := newCell(t)
	acceptances := c.Block(to(c.a), withKind(wire.KindAccept))
	claim := c.a.Acquire(volume)
	acceptances.WaitForMatch(time.Second)
	claim.Release()
	c.RunUntilTrue("b holds", 50*time.Millisecond, c.b.Acquire(volume).IsHeld)
}
