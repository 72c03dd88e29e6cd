package protocol

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/paxoslease"
	"github.com/jinhae-cloud/volease/internal/proposer"
	"github.com/jinhae-cloud/volease/internal/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/transport"
	"github.com/jinhae-cloud/volease/internal/wire"
)

// isJoin selects the renewals of volume that attach it to a group.
var isJoin = withEntry(func(entry wire.Entry) bool {
	return entry.Kind == wire.KindRenew && entry.Key == volume.Key && entry.Value != 0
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
	c := newCell(t)
	members := c.holdGroup()
	c.requireGroupRenewal(members...)
	for _, member := range members {
		c.requireProtected(member)
	}
}

func TestLostJoinDoesNotExtendTerm(t *testing.T) {
	c := newCell(t)
	c.holdGroup()
	c.RunFor(renewInterval - 50*time.Millisecond)
	joins := c.Block(isJoin)
	holder := c.a.Acquire(volume)
	joins.WaitForMatch(time.Second)
	c.StripKind(wire.KindRenew)
	c.Block(from(c.a), matchAfterFirst(withKind(wire.KindRenewGroup)))
	c.requireTakeover(holder, c.b.Acquire(volume))
}

func TestJoinLostAtOneAcceptorIsRepaired(t *testing.T) {
	c := newCell(t)
	members := c.holdGroup()
	lost := c.Block(to(c.Acceptors[0]), isJoin)
	holder := c.a.Hold(volume)
	c.RunFor(time.Second)
	lost.Remove()
	c.requireGroupRenewal(append(members, holder)...)
	c.Acceptors[1].Stop()
	c.requireProtected(holder)
}

// TestGroupDoesNotKeepDroppedTermAlive blocks every release, so that only the digest tells the
// acceptors that a term has left.
func TestGroupDoesNotKeepDroppedTermAlive(t *testing.T) {
	drops := map[string]func(*testbed.Claim){
		"released":    (*testbed.Claim).Release,
		"abandoned":   (*testbed.Claim).Abandon,
		"invalidated": func(claim *testbed.Claim) { claim.Invalidate() },
	}
	for name, drop := range drops {
		t.Run(name, func(t *testing.T) {
			c := newCell(t)
			holder, members := c.a.Hold(volume), c.holdGroup()
			c.Block(from(c.a), withKind(wire.KindRelease, wire.KindNotice))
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
}

func TestAbandonedTermExpiresWithoutRelease(t *testing.T) {
	c := newCell(t)
	holder, standby := c.a.Hold(volume), c.b.Acquire(volume)
	c.RunFor(2 * renewInterval)
	releases := c.Capture(from(c.a), withKind(wire.KindRelease, wire.KindNotice))
	holder.Abandon()
	if c.requireTakeover(holder, standby); len(releases.Packets) > 0 {
		t.Errorf("the holder sent %d releases and notices, expected 0", len(releases.Packets))
	}
}

func TestGroupDoesNotKeepHungVolumeAlive(t *testing.T) {
	c := newCell(t)
	members := c.holdGroup()
	hung := c.a.Hold(volume, func(claim *proposer.Claim) { claim.KeepAliveTimeout = leaseDuration })
	c.Block(from(c.a), withKind(wire.KindRelease, wire.KindNotice))
	c.RunFor(leaseDuration)
	c.requireTakeover(hung, c.b.Acquire(volume))
	c.requireHeld(members...)
}

func TestGroupStopsWithHungServer(t *testing.T) {
	c := newCell(t)
	holder := c.AddServer("hung", func(config *proposer.Config) { config.KeepAliveTimeout = leaseDuration }).Hold(volume)
	c.RunFor(leaseDuration)
	c.requireTakeover(holder, c.b.Acquire(volume))
}

// The server releases a grouped term, the release is lost, and its next attempt is accepted but never
// hears of that. The record now has the new ballot, which the group must not renew.
func TestGroupDoesNotKeepHalfWonVolumeAlive(t *testing.T) {
	c := newCell(t)
	holder, members := c.a.Hold(volume), c.holdGroup()
	c.Block(from(c.a), withKind(wire.KindRelease))
	holder.Release()
	acceptances := c.Block(to(c.a), withKind(wire.KindAccept), func(p testbed.Packet) bool { return p.Class == transport.ClassAcquisition })
	halfWon := c.a.Acquire(volume)
	acceptances.WaitForMatch(2 * time.Second)
	halfWon.Release()
	c.requireTakeover(holder, c.b.Acquire(volume))
	c.requireHeld(members...)
}

func TestAcknowledgedReleaseLeavesGroupIntact(t *testing.T) {
	c := newCell(t)
	holder, members := c.a.Hold(volume), c.holdGroup()
	holder.Release()
	c.RunFor(time.Millisecond)
	successor := c.b.Hold(volume)
	c.requireGroupRenewal(append(members, successor)...)
	if count := c.a.GetStatus().Counters.GroupsDissolved; count != 0 {
		t.Errorf("%d groups were dissolved", count)
	}
}

func TestReorderedJoinDoesNotMoveRecordBack(t *testing.T) {
	c := newCell(t)
	joins := c.Capture(isJoin)
	holder, other := c.a.Hold(volume), c.a.Hold(testbed.MakeVolume(1))
	c.waitForRenewal(holder)
	c.RunFor(10 * time.Millisecond)
	joins.Remove()
	// The mismatch moves volume to a second group, while its first join has not expired yet.
	other.Abandon()
	c.RunUntilTrue("the group is dissolved", leaseDuration, func() bool { return c.a.GetStatus().Counters.GroupsDissolved == 1 })
	c.RunFor(10 * time.Millisecond)
	joins.Deliver()
	c.requireGroupRenewal(holder)
	if count := c.a.GetStatus().Counters.GroupsDissolved; count != 1 {
		t.Errorf("%d groups were dissolved, expected 1", count)
	}
}

// A join that arrives late must not give its record the expiry that the group has reached since (R8).
func TestDelayedJoinCannotPinLease(t *testing.T) {
	c := newCell(t)
	members := c.holdGroup()
	delayed := c.Block(isJoin)
	holder := c.a.Acquire(volume)
	delayed.WaitForMatch(time.Second)
	holder.Abandon()
	c.waitForRenewal(members[0])
	c.waitForRenewal(members[0])
	c.a.Stop()
	delayed.Deliver()
	c.requireTakeover(holder, c.b.Acquire(volume))
}

func TestRestartedAcceptorIsRefilledWithWholeGroup(t *testing.T) {
	c := newCell(t)
	members := c.holdGroup()
	for _, acceptor := range c.Acceptors {
		acceptor.Restart()
		c.RunFor(c.GetRestartWait() + renewInterval + time.Second)
		for _, member := range members {
			if record := acceptor.Inspect(member.Volume); record.Token != member.Token() {
				t.Fatalf("the record is %+v, expected token %d", record, member.Token())
			}
		}
	}
	c.requireGroupRenewal(members...)
}

// A term joins while the replies to a group renewal are under way, and its own join is lost. Those
// replies are about the group without it.
func TestRenewalFromBeforeJoinDoesNotCoverTerm(t *testing.T) {
	c := newCell(t)
	c.holdGroup()
	replies := c.Block(to(c.a), withKind(wire.KindGroupAccept))
	replies.WaitForMatch(leaseDuration)
	joins := c.Block(isJoin)
	holder := c.a.Acquire(volume)
	joins.WaitForMatch(100 * time.Millisecond)
	c.Block(from(c.a))
	replies.Deliver()
	c.requireTakeover(holder, c.b.Acquire(volume))
}

// The acceptor's record expired and went to a rival. The old group must not count as accepted there.
func TestReplacedRecordLeavesGroup(t *testing.T) {
	c := newCell(t)
	owner, rival, acceptor := c.AddPeer("owner"), c.AddPeer("rival"), c.Acceptors[0]
	renewal := wire.Entry{Kind: wire.KindRenewGroup, Counter: 7, Duration: time.Second, Digest: paxoslease.ComputeDigest((*[12]byte)(&volume.Key), 1)}
	c.askAll(owner, wire.Entry{Kind: wire.KindRenew, Key: volume.Key, Counter: 1, Value: 7, Duration: time.Second}, wire.KindAccept)
	c.askAll(owner, renewal, wire.KindGroupAccept)
	c.askAll(rival, renewal, wire.KindGroupRefuse)
	c.RunFor(time.Second)
	c.askAll(rival, wire.Entry{Kind: wire.KindPropose, Key: volume.Key, Counter: 2, Duration: time.Second}, wire.KindAccept)
	c.askAll(owner, renewal, wire.KindGroupRefuse)
	if record := acceptor.Inspect(volume); record.Holder != "rival" {
		t.Errorf("the record names %q", record.Holder)
	}
}

func TestGroupAcceptanceReportsTimeLeft(t *testing.T) {
	c := newCell(t)
	owner, acceptor := c.AddPeer("owner"), c.Acceptors[0]
	c.askAll(owner, wire.Entry{Kind: wire.KindRenew, Key: volume.Key, Counter: 1, Value: 7, Duration: time.Second}, wire.KindAccept)
	header := acceptor.BuildHeader(transport.ClassRenewal)
	header.Stamp.Clock = header.Stamp.Clock.Add(-4 * time.Second)
	replies := owner.Exchange(acceptor.Address(), header, wire.Entry{
		Kind: wire.KindRenewGroup, Counter: 7, Epoch: c.Map.Cells[0].Epoch, Duration: leaseDuration, Digest: paxoslease.ComputeDigest((*[12]byte)(&volume.Key), 1),
	})
	if expected := 6*time.Second - testbed.Delay; len(replies) != 1 || replies[0].Kind != wire.KindGroupAccept || replies[0].Duration != expected {
		t.Errorf("replies = %+v, expected an acceptance for %s", replies, expected)
	}
}

func TestGroupExpiresAsWhole(t *testing.T) {
	c := newCell(t)
	members := c.holdGroup()
	cut := c.Block(involving(c.a))
	c.RunUntil(members[0].GetReferenceDeadline())
	cut.Remove()
	c.RunFor(time.Second)
	for index, member := range members {
		if member.EndReason != proposer.EndExpired || member.EndedAt != member.GetReferenceDeadline() || !member.IsReleaseComplete {
			t.Errorf("member %d ended at %s with reason %d; its deadline was %s", index, member.EndedAt, member.EndReason, member.GetReferenceDeadline())
		}
	}
	c.requireGroupRenewal(acquireRange(c.a, 1, 3)...)
}

func TestGroupRecoversFromCutShorterThanLease(t *testing.T) {
	c := newCell(t)
	members := c.holdGroup()
	cut := c.Block(involving(c.a))
	c.RunUntil(members[0].GetReferenceDeadline() - 100*time.Millisecond)
	cut.Remove()
	c.requireGroupRenewal(members...)
}
