package protocol

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
)

// holdLargeGroup returns terms of a that share a group, which is too large to move for one of them.
func (c *cell) holdLargeGroup() (first *testbed.Claim, others []*testbed.Claim) {
	holders := acquireVolumes(c.a, 0, 100)
	c.RunFor(leaseDuration)
	return holders[0], holders[1:]
}

// blockRequestsFor drops the single renewals and the releases of claim.
func (c *cell) blockRequestsFor(claim *testbed.Claim) {
	c.StripEntries(func(packet testbed.Packet, entry wire.Entry) bool {
		return from(c.a)(packet) && entry.Kind.HasKey() && entry.Key == claim.Volume.Key
	})
}

// Bug 459: a term that moves expires unless its entries arrive in time, so the healthy ones must stay in their groups.
func TestFewAbandonedTermsEndNoOtherTerm(t *testing.T) {
	if testing.Short() {
		t.Skip("checks 20,000 claims in every simulated millisecond")
	}
	t.Parallel()
	c := newCell(t)
	holders := acquireVolumes(c.a, 0, 20_000)
	c.RunFor(2 * leaseDuration)
	c.limitBandwidth(c.a)
	movedCount := c.a.Engine.Proposer.GetStatus(0).Renewer.GroupsMoved
	var healthy []*testbed.Claim
	for chunk := range slices.Chunk(holders, 500) {
		chunk[0].Abandon()
		healthy = append(healthy, chunk[1:]...)
	}
	c.requireTakeover(holders[0], c.b.Acquire(holders[0].Volume))
	c.RunFor(leaseDuration)
	c.requireHeld(healthy...)
	if count := c.a.Engine.Proposer.GetStatus(0).Renewer.GroupsMoved - movedCount; count != 0 {
		t.Errorf("%d groups moved, expected 0", count)
	}
}

func TestDetachedTermExpiresWithoutItsHolder(t *testing.T) {
	runOnCells(t, func(c *cell) {
		abandoned, _ := c.holdLargeGroup()
		standby := c.b.Acquire(abandoned.Volume)
		abandoned.Abandon()
		c.RunUntil(abandoned.GetReferenceDeadline() - time.Millisecond)
		c.requireHeld(abandoned)
		c.a.Stop()
		c.requireTakeover(abandoned, standby)
	})
}

func TestLostDetachmentDoesNotDelayTakeover(t *testing.T) {
	runOnCells(t, func(c *cell) {
		abandoned, others := c.holdLargeGroup()
		c.blockRequestsFor(abandoned)
		abandoned.Abandon()
		c.requireTakeover(abandoned, c.b.Acquire(abandoned.Volume))
		c.requireGroupRenewal(others...)
	})
}

func TestGroupReleaseSparesTermWhoseDetachmentIsLost(t *testing.T) {
	runOnCells(t, func(c *cell) {
		abandoned, others := c.holdLargeGroup()
		c.b.Acquire(abandoned.Volume)
		c.blockRequestsFor(abandoned)
		abandoned.Abandon()
		for _, holder := range others {
			holder.Release()
		}
		c.RunFor(time.Second)
		c.requireHeld(abandoned)
	})
}

func TestDetachedTermResumes(t *testing.T) {
	runOnCells(t, func(c *cell) {
		worker := c.a.Acquire(testbed.MakeVolume(1000), setWorkerTimeout)
		others := acquireVolumes(c.a, 0, 100)
		c.runWithWorkerKeepAlives(leaseDuration, worker)
		c.b.Acquire(worker.Volume)
		requests := c.Capture(from(c.a), withKind(wire.KindRenew))
		requests.WaitForMatch(2 * renewInterval)
		requests.Remove()
		c.runWithWorkerKeepAlives(time.Second, worker)
		requests.Deliver()
		c.runWithWorkerKeepAlives(2*leaseDuration, worker)
		c.requireHeld(append(others, worker)...)
	})
}
