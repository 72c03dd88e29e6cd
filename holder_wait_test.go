package volease_test

import (
	"context"
	"testing"

	"github.com/jinhae-cloud/volease"
	"github.com/jinhae-cloud/volease/internal/engine/lookup"
)

func TestWaitForHolderRefusesCallBeyondLimitAndRemovesItsWatches(t *testing.T) {
	f := newParallelFixture(t)
	reader := f.NewReadOnlyClient()
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	results := make(chan error, lookup.MaxWatchesPerVolume+1)
	for range cap(results) {
		go func() {
			_, err := reader.WaitForHolder(ctx, f.id, 1)
			results <- err
		}()
	}
	f.requireError("WaitForHolder beyond the limit", <-results, volease.ErrLimit)
	cancel()
	for range lookup.MaxWatchesPerVolume {
		f.requireError("WaitForHolder", <-results, context.Canceled)
	}
	f.waitUntil("the client has no watch", func() bool { return reader.Stats().WatchCount == 0 })
}
