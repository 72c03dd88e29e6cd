package protocol

import (
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/bench/sim/testbed"
	"github.com/jinhae-cloud/volease/internal/engine/acceptor"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

func (c *cell) deleteVolume(members []*testbed.Acceptor) {
	c.t.Helper()
	for _, member := range members {
		if err := member.Engine.DeleteVolumes(member.Host().Now(), []placement.VolumeKey{volume.Key}); err != nil {
			c.t.Fatal(err)
		}
	}
}

func (c *cell) waitForVolumeState(expected acceptor.VolumeState) {
	c.t.Helper()
	c.RunUntilTrue("a majority has the expected state", 2*leaseDuration, func() bool {
		memberCount := 0
		for _, member := range c.Acceptors {
			if member.Engine.GetVolumeState(member.Host().Now(), volume.Key) == expected {
				memberCount++
			}
		}
		return memberCount > len(c.Acceptors)/2
	})
}

func TestDeletionFreesGenerationAndKeepsTokenOrder(t *testing.T) {
	t.Parallel()
	c := newCellOfFive(t)
	holder := c.holdNewVolume()
	c.advanceGeneration(holder)
	token := holder.Token()
	holder.Release()
	c.waitForVolumeState(acceptor.VolumeIdle)
	c.deleteVolume(c.Acceptors)
	c.RunFor(3 * leaseDuration)
	successor := acquireAsReplica(c.b, newCopy)
	c.waitForQuestions(successor, 1)
	successor.answerQuestion(0, firstGeneration)
	c.RunUntilTrue("the new copy holds", grantTimeout, successor.IsHeld)
	if successor.Token() <= token {
		t.Errorf("token = %d, expected more than %d", successor.Token(), token)
	}
}

func TestDeletionOfVolumeInUseGrantsNothingToStaleCopy(t *testing.T) {
	t.Parallel()
	for name, holdDuration := range map[string]time.Duration{"holder stays": 2 * leaseDuration, "holder crashes": 0} {
		t.Run(name, func(t *testing.T) {
			c := newCellOfFive(t)
			c.advanceGeneration(c.holdNewVolume())
			c.deleteVolume(c.Acceptors)
			c.RunFor(holdDuration)
			c.a.Stop()
			c.RunFor(2 * leaseDuration)
			stale := acquireAsReplica(c.b, newCopy)
			c.requireNoGrant(stale.Claim)
			if isFreed := len(stale.questions) > 0; isFreed != (holdDuration == 0) {
				t.Errorf("the generation was freed: %t", isFreed)
			}
		})
	}
}

// Bug 988.
func TestCanceledDeletionKeepsGenerationUntilNextDeletion(t *testing.T) {
	t.Parallel()
	for name, isDeletedAgain := range map[string]bool{"canceled": false, "canceled and repeated": true} {
		t.Run(name, func(t *testing.T) {
			c := newCellOfFive(t)
			holder := c.holdNewVolume()
			c.advanceGeneration(holder)
			holder.Release()
			c.waitForVolumeState(acceptor.VolumeIdle)
			c.deleteVolume(c.Acceptors)
			for _, member := range c.Acceptors {
				member.Engine.CancelDeletions([]placement.VolumeKey{volume.Key})
			}
			if c.RunFor(time.Millisecond); isDeletedAgain {
				c.deleteVolume(c.Acceptors)
			}
			c.RunFor(3 * leaseDuration)
			stale := acquireAsReplica(c.b, newCopy)
			c.requireNoGrant(stale.Claim)
			if isFreed := len(stale.questions) > 0; isFreed != isDeletedAgain {
				t.Errorf("the generation was freed: %t, expected %t", isFreed, isDeletedAgain)
			}
		})
	}
}

// Bug 973.
func TestRecoveryPageOmitsGenerationWhileDeletionIsPending(t *testing.T) {
	t.Parallel()
	c := newCellOfFive(t)
	requireListed := func(phase string, expected bool) {
		t.Helper()
		request := wire.RecoveryRequest{Cells: []wire.CellEpoch{{Cell: volume.Cell, Epoch: c.Map.Cells[volume.Cell].Epoch}}, Digests: []uint64{0}}
		page, isListed := c.Acceptors[0].Engine.ReadRecoveryPage(request), false
		for entry := range page.IterateEntries {
			isListed = isListed || entry.Generation.IsSet
		}
		if isListed != expected {
			t.Errorf("%s, the page lists the generation: %t, expected %t", phase, isListed, expected)
		}
	}
	holder := c.holdNewVolume()
	c.RunFor(renewInterval)
	holder.Release()
	c.RunFor(2 * leaseDuration)
	requireListed("before the deletion", true)
	c.deleteVolume(c.Acceptors)
	requireListed("after the deletion", false)
	c.requireSecondaryWins()
	c.RunFor(3 * leaseDuration)
	requireListed("after a holder has cancelled the deletion", true)
}

func TestVolumeStateFollowsHolderAndStandby(t *testing.T) {
	t.Parallel()
	c := newCellOfFive(t)
	c.holdSteadily()
	c.waitForVolumeState(acceptor.VolumeRenewed)
	c.Block(from(c.b), withKind(wire.KindPropose))
	c.b.Acquire(volume)
	c.a.Stop()
	c.waitForVolumeState(acceptor.VolumeOverdue)
	c.waitForVolumeState(acceptor.VolumeAwaited)
	c.b.Stop()
	c.waitForVolumeState(acceptor.VolumeIdle)
}
