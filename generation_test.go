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
	f.requireError("RepublishGeneration", lease.RepublishGeneration(f.ctx), nil)
	next := previous.Next(lease.Token())
	f.requireError("PublishGeneration", lease.PublishGeneration(f.ctx, next), nil)
	f.requireError("Release", lease.Release(f.ctx), nil)
	f.requireError("PublishGeneration", lease.PublishGeneration(f.ctx, next), volease.ErrReleased)
	f.requireError("RepublishGeneration", lease.RepublishGeneration(f.ctx), volease.ErrReleased)
	return next
}

func TestAdvanceExcludesStaleReplica(t *testing.T) {
	f := newParallelFixture(t)
	var current volease.Generation
	for range 3 {
		stale := current
		current = f.advanceAsSoleCopy(stale)
		askPeer := func(context.Context) (volease.Generation, error) { return volease.Generation{}, errors.ErrUnsupported }
		_, err := f.b.Acquire(f.ctx, f.id, volease.WithReplica(volease.Replica{Generation: stale, AskPeer: askPeer}))
		f.requireError("Acquire", err, volease.ErrStale)
	}
	f.acquire(f.b, volease.WithReplica(volease.Replica{Generation: current}))
}
