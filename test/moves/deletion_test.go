package moves

import (
	"errors"
	"testing"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/handover"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

// deleteVolume does what `volease volume delete` does at the members of pod.
func (c *cluster) deleteVolume(pod int, volume placement.VolumeRef) {
	for _, m := range c.getPod(pod) {
		m.Submit(func(now clock.Instant) {
			c.requireNoError(m.Engine.DeleteVolumes(now, []placement.VolumeKey{volume.Key}))
		})
	}
	c.RunFor(exchangeDuration)
}

func (c *cluster) moveVolume(pod int, volume placement.VolumeRef) {
	c.declareMove(pod, volume)
	c.finishMoves()
	c.RunFor(leaseDuration)
}

func (c *cluster) isReportedAsDeleted(volume placement.VolumeRef) bool {
	admin := c.AddServer("admin")
	var results []handover.Result
	admin.Submit(func(clock.Instant) {
		admin.Engine.Handovers.StartJob(handover.Job{
			Requests: handover.BuildRequests([]placement.VolumeRef{volume}, handover.GoalDeleted, ""),
			OnResult: func(result handover.Result) { results = append(results, result) },
			OnDone:   func() {},
		})
	})
	c.RunUntilTrue("the job has a result", time.Minute, func() bool { return len(results) > 0 })
	return results[0].Outcome == handover.OutcomeDeleted
}

// Bug 982.
func TestFormerMembersKeepNoGenerationOfDeletedVolume(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	v := c.startVolume(0)
	v.primary.Stop()
	v.secondary.Stop()
	c.moveVolume(1, v.ref)
	c.deleteVolume(1, v.ref)
	c.moveVolume(0, v.ref)
	firstCopy := c.AddServer("first copy").Acquire(v.ref, withGeneration(staleGeneration, true))
	c.RunUntilTrue("the first copy holds", 2*leaseDuration, firstCopy.IsHeld)
}

// Bug 983.
func TestDeletionMarkEndsWhenItsVolumeMoves(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	moved, resting := c.createVolume(0), c.createVolume(0)
	c.deleteVolume(0, moved)
	c.deleteVolume(0, resting)
	c.moveVolume(1, moved)
	holder := c.AddServer("holder")
	holder.Hold(moved)
	holder.Stop()
	c.moveVolume(0, moved)
	if isMovedDeleted, isRestingDeleted := c.isReportedAsDeleted(moved), c.isReportedAsDeleted(resting); isMovedDeleted || !isRestingDeleted {
		t.Errorf("deleted: %t for the moved volume and %t for the other, expected false and true", isMovedDeleted, isRestingDeleted)
	}
}

func TestNewVolumeWithIDOfDeletedOneIsInItsHomeCell(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	volume := c.createVolume(0)
	c.moveVolume(1, volume)
	c.deleteVolume(1, volume)
	var err error
	if c.finishMoves(); c.Map.FindCell(volume) != volume.Cell {
		err = errors.New("the ID is still forwarded to pod 1")
	}
	testenv.ExpectFailure(t, 985, err)
}
