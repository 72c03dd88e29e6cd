package protocol

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/node/transport"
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
		c.RunFor(leaseDuration)
		c.requireHeld(others...)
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

// Bug 460: an acceptor must get back to the renewals of other servers while it ends the records of a large owner.
func TestAcceptorEndsLargeOwnerInBoundedIterations(t *testing.T) {
	const volumeCount, maxCountPerIteration = 20_000, 6000
	for _, isExitReported := range []bool{false, true} {
		c := newCell(t)
		holders := acquireVolumes(c.a, 0, volumeCount)
		c.RunFor(leaseDuration)
		c.stopServer(c.a, holders...)
		member := c.Acceptors[0]
		now := member.Host().Now().Add(2 * leaseDuration)
		if isExitReported {
			reports := c.Block(to(member), withKind(wire.KindOwnerExited))
			c.b.Submit(func(now clock.Instant) { c.b.Engine.ReportExits(now, []paxoslease.Owner{c.a.Owner}, nil) })
			reports.WaitForMatch(time.Second)
			now = member.Host().Now()
			member.Engine.Receive(now, transport.Datagram{From: c.b.Address(), Payload: reports.Packets[0].Payload})
		}
		for endedCount := uint64(0); endedCount < volumeCount; {
			next := member.Engine.Advance(now)
			count := member.Engine.GetStatus(now).FailureCounts[volume.Cell] - endedCount
			endedCount += count
			if count == 0 || count > maxCountPerIteration || (endedCount < volumeCount && next > now) {
				t.Fatalf("isExitReported %t: an iteration ended %d records and the next is due in %s, expected 1 to %d and no delay",
					isExitReported, count, next.Sub(now), maxCountPerIteration)
			}
		}
	}
}
