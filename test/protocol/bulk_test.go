package protocol

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/wire"
)

// bulkCount exceeds the attempts that a server makes before its cell has answered.
const bulkCount = 200

func countEntries(rule *testbed.Rule, kind wire.Kind) int {
	count := 0
	for _, packet := range rule.Packets {
		_, entries := packet.Decode()
		count += len(slices.DeleteFunc(entries, func(entry wire.Entry) bool { return entry.Kind != kind }))
	}
	return count
}

func TestBulkAcquisitionNeedsOneRequestPerVolume(t *testing.T) {
	c := newCell(t)
	requests := c.Capture(from(c.a), to(c.Acceptors[0]))
	claims := acquireRange(c.a, 0, bulkCount)
	c.RunFor(50 * time.Millisecond)
	for _, claim := range claims {
		if timeLeft := claim.GetReferenceDeadline() - c.Now(); timeLeft < leaseDuration*9/10 {
			t.Fatalf("a term has %s left, expected about %s", timeLeft, leaseDuration)
		}
	}
	c.requireGroupRenewal(claims...)
	prepareCount, proposeCount, renewalCount := countEntries(requests, wire.KindPrepare), countEntries(requests, wire.KindProposeInGroup), countEntries(requests, wire.KindRenew)
	if prepareCount > bulkCount/4 || proposeCount != bulkCount || renewalCount != 0 {
		t.Errorf("%d prepares, %d proposes and %d renewals for %d volumes", prepareCount, proposeCount, renewalCount, bulkCount)
	}
	c.requireProtected(claims[bulkCount-1])
}

func TestBulkAcquisitionLeavesHeldVolumesToTheirHolder(t *testing.T) {
	c := newCell(t)
	held := acquireRange(c.b, bulkCount/2, bulkCount/2)
	c.RunFor(leaseDuration)
	proposes := c.Capture(from(c.a), withKind(wire.KindProposeInGroup))
	claims := acquireRange(c.a, 0, bulkCount)
	c.RunFor(leaseDuration)
	if count := countEntries(proposes, wire.KindProposeInGroup); count <= len(c.Acceptors)*bulkCount/2 {
		t.Fatalf("%d proposes, expected some for the held volumes too", count)
	}
	c.requireGroupRenewal(slices.Concat(held, claims[:bulkCount/2])...)
	held[0].Release()
	c.RunUntilTrue("the standby holds", time.Second, claims[bulkCount/2].IsHeld)
}

// The last attempt is accepted everywhere, and cancelled before its server hears of that. Its release is lost.
func TestYoungGroupDoesNotKeepHalfWonVolumeAlive(t *testing.T) {
	c := newCell(t)
	claims := acquireRange(c.a, 0, bulkCount)
	last := claims[bulkCount-1]
	c.Block(from(c.a), withKind(wire.KindRelease))
	acceptances := c.Block(withKind(wire.KindAccept))
	c.RunFor(time.Millisecond)
	last.Release()
	c.RunFor(time.Millisecond)
	acceptances.Remove()
	acceptances.Deliver()
	c.RunFor(time.Millisecond)
	if record := c.Acceptors[0].Inspect(last.Volume); last.Token() != 0 || record.Token == 0 {
		t.Fatalf("the claim has token %d and the record is %+v, expected an acceptance without a grant", last.Token(), record)
	}
	c.RunUntilTrue("b holds", 1100*time.Millisecond, c.b.Acquire(last.Volume).IsHeld)
	c.requireGroupRenewal(claims[:bulkCount-1]...)
}

func TestBulkAcquisitionSurvivesLostGroupRenewals(t *testing.T) {
	c := newCell(t)
	c.StripKind(wire.KindRenewGroup)
	claims := acquireRange(c.a, 0, bulkCount)
	c.RunFor(2 * leaseDuration)
	c.requireHeld(claims...)
}

// An acceptor of the first release drops a datagram at the first kind that it does not know.
func TestBulkAcquisitionSucceedsIfProposesInGroupsAreDropped(t *testing.T) {
	c := newCell(t)
	c.Block(withKind(wire.KindProposeInGroup))
	claims := acquireRange(c.a, 0, bulkCount)
	c.RunFor(2 * time.Second)
	c.requireHeld(claims...)
}
