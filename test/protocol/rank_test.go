package protocol

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/clock"
	"github.com/jinhae-cloud/volease/internal/proposer"
	"github.com/jinhae-cloud/volease/internal/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/wire"
)

// rankedCell has the holder a, the standby b with rank 0, and the standby third with rank 1.
type rankedCell struct {
	*cell
	third                 *testbed.Server
	holder, first, second *testbed.Claim
}

func newRankedCell(t *testing.T) *rankedCell {
	t.Helper()
	c := &rankedCell{cell: newCell(t)}
	c.third, c.holder, c.first = c.AddServer("third"), c.holdSteadily(), c.b.Acquire(volume)
	c.second = c.third.Acquire(volume, func(claim *proposer.Claim) { claim.Rank = 1 })
	c.RunFor(leaseDuration)
	return c
}

func (c *rankedCell) transferTo(server string) {
	c.a.Submit(func(now clock.Instant) {
		c.a.Engine.Transfer(now, &c.holder.Claim, server, func(clock.Instant, error) {})
	})
}

func (c *rankedCell) requireFirstWins() {
	c.t.Helper()
	c.RunUntilTrue("a standby holds", 2*leaseDuration, func() bool { return c.first.IsHeld() || c.second.IsHeld() })
	if c.second.IsHeld() {
		c.t.Fatalf("rank 1 won %s after the term's end, expected rank 0", c.second.GrantedAt-c.holder.EndedAt)
	}
}

func TestRankSurvivesLostNotice(t *testing.T) {
	c := newRankedCell(t)
	c.Block(from(c.a), to(c.b), withKind(wire.KindNotice))
	c.holder.Release()
	c.requireFirstWins()
}

func TestRankAppliesToStandbyThatJoinedJustBeforeCrash(t *testing.T) {
	c := &rankedCell{cell: newCell(t)}
	c.third, c.holder = c.AddServer("third"), c.holdSteadily()
	c.second = c.third.Acquire(volume, func(claim *proposer.Claim) { claim.Rank = 1 })
	c.RunFor(leaseDuration)
	c.first = c.b.Acquire(volume)
	c.RunFor(50 * time.Millisecond)
	c.a.Stop()
	// Rank 0 would lose a tie.
	delayed := c.Block(from(c.b), withKind(wire.KindPropose))
	delayed.WaitForMatch(2 * leaseDuration)
	c.RunFor(20 * time.Millisecond)
	delayed.Remove()
	delayed.Deliver()
	c.requireFirstWins()
}

func TestRankReturnsAfterFailedProbe(t *testing.T) {
	c := newRankedCell(t)
	cut := c.Block(from(c.a), to(c.b))
	c.transferTo("b")
	c.RunFor(400 * time.Millisecond)
	cut.Remove()
	c.RunFor(time.Minute)
	c.holder.Release()
	c.requireFirstWins()
}

func TestHasStandbyReturnsAfterFailedProbe(t *testing.T) {
	c := newCell(t)
	holder, _ := c.holdSteadily(), c.b.Acquire(volume)
	c.RunFor(leaseDuration)
	cut := c.Block(from(c.a), to(c.b))
	c.a.Submit(func(now clock.Instant) { c.a.Engine.ConfirmStandby(now, &holder.Claim, func(clock.Instant, error) {}) })
	c.RunFor(400 * time.Millisecond)
	cut.Remove()
	if c.RunFor(time.Minute); !holder.HasStandby() {
		t.Fatal("HasStandby is false 1 minute after the standby became reachable again")
	}
}

func TestRankSurvivesHolderThatCannotReceive(t *testing.T) {
	c := newRankedCell(t)
	other := testbed.MakeVolume(1)
	c.b.Hold(other)
	c.a.Lookup(other)
	c.Block(to(c.a))
	for range 5 {
		c.a.Lookup(other)
	}
	c.requireFirstWins()
}

func TestTransferSurvivesDenialWithoutNotice(t *testing.T) {
	c := newRankedCell(t)
	c.Block(from(c.a), withKind(wire.KindNotice))
	c.transferTo("b")
	c.RunFor(5 * time.Millisecond)
	c.third.Watch(volume) // Any direct confirmation has this effect.
	c.requireFirstWins()
}

func TestDelayedDisplacementProbeRegistersNoStandby(t *testing.T) {
	c := newCell(t)
	holder, displaced := c.holdSteadily(), c.addStandby(c.b, 2)
	probe := c.Block(from(c.a), to(c.b), withKind(wire.KindConfirm))
	c.addStandby(c.AddServer("c"), 1).Release()
	probe.Remove()
	c.RunFor(time.Second)
	holder.Release()
	c.RunUntilTrue("b holds", time.Second, displaced.IsHeld)
	probe.Deliver()
	if c.RunFor(time.Second); len(probe.Packets) == 0 || displaced.HasStandby() {
		t.Errorf("HasStandby() = %t after %d probes, expected false after at least one", displaced.HasStandby(), len(probe.Packets))
	}
}

// There are more old notices than the standby remembers tombstones.
func TestReplayedNoticesDoNotPostponeTurn(t *testing.T) {
	c := newCell(t)
	second := c.AddServer("second")
	notices := c.Capture(from(c.a), to(second), withKind(wire.KindNotice))
	for range 12 {
		holder, first, standby := c.holdSteadily(), c.addStandby(c.b, 0), c.addStandby(second, 1)
		holder.Release()
		c.RunUntilTrue("b holds", time.Second, first.IsHeld)
		standby.Release()
		first.Release()
		c.RunFor(2 * time.Second)
	}
	notices.Remove()
	holder, _, later := c.holdSteadily(), c.addStandby(c.b, 0), c.addStandby(second, 1)
	c.b.Stop()
	holder.Release()
	for index := range 100 {
		c.Deliver(notices.Packets[index%len(notices.Packets)].Message, time.Duration(1+index)*10*time.Millisecond)
	}
	c.RunUntilTrue("second holds", time.Second, later.IsHeld)
}

// The other standby is known only to the acceptors, and remembers a failed attempt above the holder's ballot.
func TestTransferNoticeIsNotTakenForReplay(t *testing.T) {
	for offset := time.Second; offset < 7*time.Second; offset += 40 * time.Millisecond {
		c := newCell(t)
		c.Block(from(c.a), to(c.Acceptors[2]))
		holder := c.holdSteadily()
		target, hidden, rival := c.addStandby(c.b, 0), c.AddServer("c"), c.AddPeer("rival")
		c.Block(from(hidden), to(c.a))
		rival.Ask(c.Acceptors[2], wire.Entry{Kind: wire.KindPropose, Key: volume.Key, Counter: holder.Token() + 5, Duration: time.Second})
		hidden.Acquire(volume, withRank(1))
		c.RunFor(100 * time.Millisecond)
		rival.Ask(c.Acceptors[2], wire.Entry{Kind: wire.KindRelease, Key: volume.Key, Counter: holder.Token() + 5})
		c.RunFor(offset)
		c.delayLinks(c.b, 45*time.Millisecond)
		c.requireTransfer(holder, "b", nil)
		c.RunUntilTrue("the target holds", time.Second, target.IsHeld)
	}
}
