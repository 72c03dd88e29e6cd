package protocol

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/clientengine"
	"github.com/jinhae-cloud/volease/internal/engine/proposer"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
)

// isJoin selects the requests for volume that attach it to a group.
var isJoin = withEntry(func(entry wire.Entry) bool {
	return (entry.Kind == wire.KindPropose || entry.Kind == wire.KindRenew) && entry.Key == volume.Key
})

// holdGroup lets a hold three volumes other than volume, and runs until just after their group's renewal.
func (c *cell) holdGroup() []*testbed.Claim {
	c.t.Helper()
	members := acquireRange(c.a, 1, 3)
	c.RunFor(leaseDuration)
	c.waitForRenewal(members[0])
	return members
}

// requireGroupRenewal checks that claims are held, and soon need nothing but one group renewal per interval.
func (c *cell) requireGroupRenewal(claims ...*testbed.Claim) {
	c.t.Helper()
	c.RunFor(3 * renewInterval)
	individual, grouped := c.Capture(from(c.a), withKind(wire.KindRenew)), c.Capture(from(c.a), withKind(wire.KindRenewGroup))
	c.RunFor(5 * renewInterval)
	c.requireHeld(claims...)
	if limit := 5 * len(c.Acceptors); len(individual.Packets) > 0 || len(grouped.Packets) > limit {
		c.t.Fatalf("%d individual and %d group renewals, expected 0 and at most %d", len(individual.Packets), len(grouped.Packets), limit)
	}
}

func TestGroupRenewalProtectsEveryMember(t *testing.T) {
	runOnCells(t, func(c *cell) {
		members := c.holdGroup()
		c.requireGroupRenewal(members...)
		for _, member := range members {
			c.requireProtected(member)
		}
	})
}

// Acceptor 2 renews the group but lacks the record of volume, and a then loses acceptor 0.
func TestLostJoinDoesNotExtendTerm(t *testing.T) {
	runOnCells(t, func(c *cell) {
		other := c.a.Hold(testbed.MakeVolume(1))
		c.StripEntries(func(packet testbed.Packet, entry wire.Entry) bool {
			return from(c.a)(packet) && to(c.Acceptors[2])(packet) && entry.Kind.HasKey() && entry.Key == volume.Key
		})
		holder := c.holdSteadily()
		c.Block(from(c.a), to(c.Acceptors[0]))
		c.requireTakeover(holder, c.b.Acquire(volume))
		c.requireHeld(other)
	})
}

func TestJoinLostAtOneAcceptorIsRepaired(t *testing.T) {
	runOnCells(t, func(c *cell) {
		members := c.holdGroup()
		lost := c.Block(to(c.Acceptors[0]), isJoin)
		holder := c.a.Hold(volume)
		c.RunFor(time.Second)
		lost.Remove()
		c.requireGroupRenewal(append(members, holder)...)
		c.Acceptors[1].Stop()
		c.requireProtected(holder)
	})
}

// TestGroupDoesNotKeepDroppedTermAlive loses every release for one renewal interval.
func TestGroupDoesNotKeepDroppedTermAlive(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		drops := map[string]func(*testbed.Claim){
			"released":    (*testbed.Claim).Release,
			"abandoned":   (*testbed.Claim).Abandon,
			"invalidated": func(claim *testbed.Claim) { claim.Invalidate() },
		}
		for name, drop := range drops {
			t.Run(name, func(t *testing.T) {
				c := newCell(t)
				holder, members := c.a.Hold(volume), c.holdGroup()
				c.Schedule(c.Now()+renewInterval, c.Block(from(c.a), withKind(wire.KindRelease)).Remove)
				deadline := holder.Deadline()
				drop(holder)
				c.RunFor(2 * renewInterval)
				if holder.Deadline() != deadline {
					t.Fatalf("the dropped term was extended by %s", holder.Deadline().Sub(deadline))
				}
				c.RunUntil(holder.GetReferenceDeadline())
				c.requireTakeover(holder, c.b.Acquire(volume))
				c.requireGroupRenewal(members...)
			})
		}
	})
}

func TestAbandonedTermExpiresWithoutRelease(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder, standby := c.a.Hold(volume), c.b.Acquire(volume)
		c.RunFor(2 * renewInterval)
		releases := c.Capture(from(c.a), withKind(wire.KindRelease))
		holder.Abandon()
		if c.requireTakeover(holder, standby); len(releases.Packets) > 0 {
			c.t.Errorf("the holder sent %d releases and promises, expected 0", len(releases.Packets))
		}
	})
}

func TestGroupDoesNotKeepHungVolumeAlive(t *testing.T) {
	runOnCells(t, func(c *cell) {
		members := c.holdGroup()
		hung := c.a.Hold(volume, func(claim *proposer.Claim) { claim.KeepAliveTimeout = leaseDuration })
		c.StripKind(wire.KindRelease)
		c.RunFor(leaseDuration)
		c.requireTakeover(hung, c.b.Acquire(volume))
		c.requireHeld(members...)
	})
}

func TestGroupStopsWithHungServer(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.AddServer("hung", func(config *clientengine.Config) { config.KeepAliveTimeout = leaseDuration }).Hold(volume)
		c.RunFor(leaseDuration)
		c.requireTakeover(holder, c.b.Acquire(volume))
	})
}

// The server releases a grouped term, the release is lost, and its next attempt is accepted but never
// hears of that. The record now has the new ballot, which the group must not renew.
func TestGroupDoesNotKeepHalfWonVolumeAlive(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder, members := c.a.Hold(volume), c.holdGroup()
		c.Schedule(c.Now()+renewInterval, c.Block(from(c.a), withKind(wire.KindRelease)).Remove)
		holder.Release()
		acceptances := c.Block(to(c.a), withEntry(func(entry wire.Entry) bool {
			return entry.Kind == wire.KindAccept && entry.Counter > members[len(members)-1].Token()
		}))
		halfWon := c.a.Acquire(volume)
		acceptances.WaitForMatch(renewInterval + time.Second)
		halfWon.Release()
		c.requireTakeover(holder, c.b.Acquire(volume))
		c.requireHeld(members...)
	})
}

func TestAcknowledgedReleaseLeavesGroupIntact(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder, members := c.a.Hold(volume), c.holdGroup()
		c.requireGroupRenewal(members...)
		individual := c.Capture(from(c.a), withKind(wire.KindRenew))
		holder.Release()
		c.RunFor(time.Millisecond)
		successor := c.b.Hold(volume)
		c.requireGroupRenewal(append(members, successor)...)
		if count := len(individual.Packets); count != 0 {
			c.t.Errorf("the release caused %d individual renewals, expected 0", count)
		}
	})
}

// Each abandoned term moves volume to a further group. The request for an earlier one then arrives again.
func TestReorderedJoinDoesNotMoveRecordBack(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.a.Hold(volume)
		members := c.holdGroup()
		joins := c.Capture(isJoin)
		members[0].Abandon()
		joins.WaitForMatch(leaseDuration)
		joins.Remove()
		c.RunFor(10 * time.Millisecond)
		members[1].Abandon()
		c.Capture(isJoin).WaitForMatch(leaseDuration)
		c.RunFor(10 * time.Millisecond)
		joins.Deliver()
		c.b.Acquire(volume)
		c.RunFor(2 * leaseDuration)
		c.requireGroupRenewal(holder)
	})
}

// A join that arrives late must not give its record the expiry that the group has reached since (R8).
func TestDelayedJoinCannotPinLease(t *testing.T) {
	runOnCells(t, func(c *cell) {
		members := c.holdGroup()
		delayed := c.Block(from(c.a), isJoin, withKind(wire.KindRenew))
		holder := c.a.Acquire(volume)
		delayed.WaitForMatch(leaseDuration)
		holder.Abandon()
		c.waitForRenewal(members[0])
		c.waitForRenewal(members[0])
		c.a.Stop()
		delayed.Deliver()
		c.requireTakeover(holder, c.b.Acquire(volume))
	})
}

func TestRestartedAcceptorIsRefilledWithWholeGroup(t *testing.T) {
	runOnCells(t, func(c *cell) {
		members := c.holdGroup()
		for _, acceptor := range c.Acceptors {
			acceptor.Restart()
			c.RunFor(c.GetRestartWait() + renewInterval + time.Second)
			for _, member := range members {
				if record := acceptor.Inspect(member.Volume); record.Token != member.Token() {
					c.t.Fatalf("the record is %+v, expected token %d", record, member.Token())
				}
			}
		}
		c.requireGroupRenewal(members...)
	})
}

// A term moves to a group whose renewals are accepted, but its own requests are lost.
func TestGroupRenewalDoesNotCoverUnattachedTerm(t *testing.T) {
	runOnCells(t, func(c *cell) {
		members := c.holdGroup()
		c.StripEntries(func(_ testbed.Packet, entry wire.Entry) bool {
			return entry.Kind == wire.KindRenew && entry.Key == volume.Key
		})
		holder := c.a.Hold(volume)
		c.requireTakeover(holder, c.b.Acquire(volume))
		c.requireHeld(members...)
	})
}

// The acceptor's record expired and went to a rival. The old group must not count as accepted there.
func TestReplacedRecordLeavesGroup(t *testing.T) {
	runOnCells(t, func(c *cell) {
		owner, rival, acceptor := c.AddPeer("owner"), c.AddPeer("rival"), c.Acceptors[0]
		renewal := wire.Entry{Kind: wire.KindRenewGroup, Group: 7, Duration: time.Second}
		c.askAll(owner, wire.Entry{Kind: wire.KindRenew, Key: volume.Key, Counter: 1, Group: 7, Duration: time.Second}, wire.KindAccept)
		c.askAll(owner, renewal, wire.KindGroupAccept)
		c.askAll(rival, renewal, wire.KindGroupRefuse)
		c.RunFor(time.Second)
		c.askAll(rival, wire.Entry{Kind: wire.KindPropose, Key: volume.Key, Counter: 2, Duration: time.Second}, wire.KindAccept)
		c.askAll(owner, renewal, wire.KindGroupRefuse)
		if record := acceptor.Inspect(volume); record.Holder != "rival" {
			c.t.Errorf("the record names %q", record.Holder)
		}
	})
}

func TestGroupAcceptanceReportsTimeLeft(t *testing.T) {
	runOnCells(t, func(c *cell) {
		owner, acceptor := c.AddPeer("owner"), c.Acceptors[0]
		c.askAll(owner, wire.Entry{Kind: wire.KindRenew, Key: volume.Key, Counter: 1, Group: 7, Duration: time.Second}, wire.KindAccept)
		header := owner.OpenSession(acceptor)
		header.Stamp.Clock = header.Stamp.Clock.Add(-4 * time.Second)
		replies := owner.Exchange(acceptor.Address(), header, wire.Entry{
			Kind: wire.KindRenewGroup, Group: 7, Epoch: c.Map.Cells[0].Epoch, Duration: leaseDuration,
		})
		if expected := 6*time.Second - testbed.Delay; len(replies) != 1 || replies[0].Kind != wire.KindGroupAccept || replies[0].Duration != expected {
			c.t.Errorf("replies = %+v, expected an acceptance for %s", replies, expected)
		}
	})
}

func TestGroupExpiresAsWhole(t *testing.T) {
	runOnCells(t, func(c *cell) {
		members := c.holdGroup()
		cut := c.Block(involving(c.a))
		c.RunUntil(members[0].GetReferenceDeadline())
		cut.Remove()
		c.RunFor(time.Second)
		for index, member := range members {
			if member.EndReason != proposer.EndExpired || member.EndedAt != member.GetReferenceDeadline() || !member.IsReleaseComplete {
				c.t.Errorf("member %d ended at %s with reason %d; its deadline was %s", index, member.EndedAt, member.EndReason, member.GetReferenceDeadline())
			}
		}
		c.requireGroupRenewal(acquireRange(c.a, 1, 3)...)
	})
}

func TestGroupRecoversFromCutShorterThanLease(t *testing.T) {
	runOnCells(t, func(c *cell) {
		members := c.holdGroup()
		cut := c.Block(involving(c.a))
		c.RunUntil(members[0].GetReferenceDeadline() - 100*time.Millisecond)
		cut.Remove()
		c.requireGroupRenewal(members...)
	})
}

func TestRenewalContinuesWithAnyMajority(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		for first := range 5 {
			for second := range first {
				c := newCellOfFive(t)
				holder := c.holdSteadily()
				c.waitForRenewal(holder)
				c.Acceptors[first].Stop()
				c.Acceptors[second].Stop()
				for range 200 {
					if c.RunFor(renewInterval / 10); holder.GetReferenceDeadline()-c.Now() < 6*time.Second {
						t.Fatalf("with acceptors %d and %d stopped, the holder has %s left, expected at least 6s", first, second, holder.GetReferenceDeadline()-c.Now())
					}
				}
			}
		}
	})
}

func TestRecordsOfOneTickExpireTogether(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		c := newCellOfFive(t)
		c.waitForRenewal(c.holdSteadily())
		var timesLeft []time.Duration
		for _, acceptor := range c.Acceptors {
			timesLeft = append(timesLeft, acceptor.Inspect(volume).TimeLeft)
		}
		if slices.Sort(timesLeft); timesLeft[4]-timesLeft[2] > time.Millisecond {
			t.Errorf("the records have %v left, expected the last three within 1ms", timesLeft)
		}
	})
}

func TestShortRenewalDoesNotShortenGroup(t *testing.T) {
	runOnCells(t, func(c *cell) {
		owner := c.AddPeer("owner")
		c.askAll(owner, wire.Entry{Kind: wire.KindPropose, Key: volume.Key, Counter: 1, Duration: time.Second}, wire.KindAccept)
		for _, duration := range []time.Duration{leaseDuration, time.Second} {
			c.askAll(owner, wire.Entry{Kind: wire.KindRenewGroup, Duration: duration}, wire.KindGroupAccept)
		}
		c.RunFor(leaseDuration - time.Second)
		if c.b.Try(volume).IsHeld() {
			c.t.Fatal("b won before the longer renewal expired")
		}
	})
}

// The renewals of a arrive, and its releases do not.
func TestGroupDoesNotKeepReleasedTermAlive(t *testing.T) {
	runOnCells(t, func(c *cell) {
		holder := c.a.Hold(volume)
		members := c.holdGroup()
		c.requireGroupRenewal(members...)
		c.StripKind(wire.KindRelease)
		holder.Release()
		c.requireTakeover(holder, c.b.Acquire(volume))
		c.requireHeld(members...)
	})
}
