package protocol

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
)

// bulkCount exceeds the attempts that a server makes before its cell has answered.
const bulkCount = 200

func TestBulkAcquisitionNeedsOnePrepareAndOneProposePerVolume(t *testing.T) {
	runOnCells(t, func(c *cell) {
		requests := c.Capture(from(c.a), to(c.Acceptors[0]))
		claims := acquireRange(c.a, 0, bulkCount)
		c.RunFor(2 * renewInterval)
		for _, claim := range claims {
			if timeLeft := claim.GetReferenceDeadline() - c.Now(); timeLeft < leaseDuration*9/10-renewInterval {
				c.t.Fatalf("a term has %s left, expected a full lease less one interval", timeLeft)
			}
		}
		c.requireGroupRenewal(claims...)
		prepareCount, proposeCount, renewalCount := countEntries(requests, wire.KindPrepare), countEntries(requests, wire.KindPropose), countEntries(requests, wire.KindRenew)
		if prepareCount != bulkCount || proposeCount != bulkCount || renewalCount != 0 {
			c.t.Errorf("%d prepares, %d proposes and %d renewals for %d volumes", prepareCount, proposeCount, renewalCount, bulkCount)
		}
		c.requireProtected(claims[bulkCount-1])
	})
}

func TestBulkAcquisitionLeavesHeldVolumesToTheirHolder(t *testing.T) {
	runOnCells(t, func(c *cell) {
		held := acquireRange(c.b, bulkCount/2, bulkCount/2)
		c.RunFor(leaseDuration)
		proposes := c.Capture(from(c.a), withKind(wire.KindPropose))
		claims := acquireRange(c.a, 0, bulkCount)
		c.RunFor(leaseDuration)
		if count := countEntries(proposes, wire.KindPropose); count > len(c.Acceptors)*bulkCount/2 {
			c.t.Fatalf("%d proposes, expected at most one per member and free volume", count)
		}
		c.requireGroupRenewal(slices.Concat(held, claims[:bulkCount/2])...)
		held[0].Release()
		c.RunUntilTrue("the standby holds", time.Second, claims[bulkCount/2].IsHeld)
	})
}

// The last attempt is accepted everywhere, and cancelled before its server hears of that. Its first releases are lost.
func TestInitialGroupDoesNotKeepHalfWonVolumeAlive(t *testing.T) {
	runOnCells(t, func(c *cell) {
		claims := acquireRange(c.a, 1, bulkCount)
		c.RunFor(10 * time.Millisecond)
		acceptances := c.Block(withKind(wire.KindAccept))
		last := c.a.Acquire(volume)
		acceptances.WaitForMatch(time.Second)
		lost := c.Block(from(c.a), withKind(wire.KindRelease))
		c.Schedule(c.Now()+500*time.Millisecond, lost.Remove)
		last.Release()
		c.RunFor(time.Millisecond)
		acceptances.Remove()
		acceptances.Deliver()
		if record := c.Acceptors[0].Inspect(volume); last.Token() != 0 || record.Token == 0 {
			c.t.Fatalf("the claim has token %d and the record is %+v, expected an acceptance without a grant", last.Token(), record)
		}
		c.RunUntilTrue("b holds", 1100*time.Millisecond, c.b.Acquire(volume).IsHeld)
		c.requireGroupRenewal(claims...)
	})
}

func TestBulkTakeoverLagIsTheDriftMargin(t *testing.T) {
	testbed.RunSeeds(t, seedCount, func(t *testing.T) {
		for stopAfter := time.Duration(0); stopAfter < 5*renewInterval; stopAfter += 700 * time.Millisecond {
			c := newCellOfFive(t)
			holders := acquireRange(c.a, 0, bulkCount)
			c.RunFor(leaseDuration)
			standbys := acquireRange(c.b, 0, bulkCount)
			c.RunFor(leaseDuration)
			c.RunFor(stopAfter)
			// The records of a renewal that is in flight would outlast the holder's deadline by an interval.
			c.Block(from(c.a))
			c.RunFor(time.Millisecond)
			c.Acceptors[int(stopAfter/time.Second)%5].Stop()
			c.RunFor(leaseDuration + time.Second)
			for index, standby := range standbys {
				if lag := standby.GrantedAt - holders[index].GetReferenceDeadline(); !standby.IsHeld() || lag > 210*time.Millisecond {
					t.Fatalf("a stopped after %s: volume %d has token %d and lag %s, expected at most 210ms", stopAfter, index, standby.Token(), lag)
				}
			}
		}
	})
}
