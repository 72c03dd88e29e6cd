package volease_test

import (
	"context"
	"errors"
	"testing"

	"github.com/jinhae-cloud/volease"
)

// advanceAsSoleCopy makes server a acquire the volume, publish the generation after previous, and release it.
func (f *fixture) advanceAsSoleCopy(previous volease.Generation) volease.Generation {
	f.t.Helper()
	lease := f.acquire(f.a, volease.WithReplica(volease.Replica{Generation: previous, IsSoleCopy: true}))
	f.requireError("PublishGeneration", lease.PublishGeneration(f.ctx, previous), volease.ErrInvalidGeneration)
	next := previous.Next(lease.Token())
	f.requireError("PublishGeneration", lease.PublishGeneration(f.ctx, next), nil)
	f.requireError("Release", lease.Release(f.ctx), nil)
	f.requireError("PublishGeneration", lease.PublishGeneration(f.ctx, next), volease.ErrReleased)
	return next
}

func TestAdvanceExcludesStaleReplicaAtNeighbouringStepsOfMove(t *testing.T) {
	f := newParallelFixture(t)
	steps := f.listMoveSteps()
	var current volease.Generation
	for _, step := range []int{0, 1, 0, 1, 2, 1, 2, 3, 2, 3} {
		stale := current
		f.id = steps[step]
		current = f.advanceAsSoleCopy(stale)
		askPeer := func(context.Context) (volease.Generation, error) { return volease.Generation{}, errors.ErrUnsupported }
		// The stale replica may be one step behind, or go on through all steps while the other is down.
		for other := max(0, step-1); other < len(steps); other++ {
			ctx, cancel := context.WithTimeout(f.ctx, f.LeaseDuration()/4)
			_, err := f.b.Acquire(ctx, steps[other], volease.WithReplica(volease.Replica{Generation: stale, AskPeer: askPeer}))
			cancel()
			if !errors.Is(err, volease.ErrStale) && !errors.Is(err, context.DeadlineExceeded) {
				t.Fatalf("after an advance at step %d, Acquire of a stale replica at step %d returned %v", step, other, err)
			}
		}
	}
	f.acquire(f.b, volease.WithReplica(volease.Replica{Generation: current}))
}

func TestMoveOfVolumeWithGenerationsFinishes(t *testing.T) {
	f := newParallelFixture(t)
	current := f.advanceAsSoleCopy(volease.Generation{})
	f.id = f.listMoveSteps()[1]
	current = f.advanceAsSoleCopy(current)
	_, err := f.b.MoveVolume(f.ctx, f.id, nil, func(_ context.Context, offered volease.VolumeID) error {
		f.id = offered
		current = f.advanceAsSoleCopy(current)
		return nil
	})
	f.requireError("MoveVolume", err, nil)
}
