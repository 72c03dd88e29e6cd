package agent

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/jinhae-cloud/volease"
	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
)

func (f *fixture) newAgent() *Agent {
	return &Agent{table: f.table, acquireTurn: semaphore.NewWeighted(1)}
}

func TestCancelledAcquireLeavesQueueWithoutAcquiring(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture()
		a := f.newAgent()
		a.acquireTurn.TryAcquire(1) // Another call waits for the engine.
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := a.runAcquisitions(ctx, []acquisition{{volume: f.volume, timeout: time.Second}}, f.describeCaller())
		if !errors.Is(err, context.DeadlineExceeded) || f.startCount != 0 {
			t.Errorf("error = %v after %d acquisitions, expected the timeout after 0", err, f.startCount)
		}
	})
}

func TestCancelledAcquireLeavesNoLeaseID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := f.newAgent().runAcquisitions(ctx, []acquisition{{volume: f.volume, timeout: time.Second}}, f.describeCaller())
		if err == nil || !f.isCancelled || len(f.byID) != 0 {
			t.Errorf("error = %v, isCancelled = %t, %d lease IDs, expected an error, true and 0", err, f.isCancelled, len(f.byID))
		}
	})
}

// The cell of the second volume does not answer for longer than the keep-alive timeout.
func TestUnavailableVolumeDoesNotEndOthersOfItsAcquire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture()
		unavailable, err := volease.ParseVolumeID("vl1.b.rz3xjmaaac7xipu2gudrcvf52m7c3ytg")
		if err != nil {
			t.Fatal(err)
		}
		go func() {
			synctest.Wait()
			f.recordOutcomes([]outcome{{volume: f.volume, lease: f}})
			f.advanceClock(2 * time.Second)
			f.recordOutcomes([]outcome{{volume: unavailable, reason: voleasev1.Reason_REASON_UNAVAILABLE}})
		}()
		acquisitions := []acquisition{{volume: f.volume, timeout: time.Second}, {volume: unavailable, timeout: time.Second}}
		response, err := f.newAgent().runAcquisitions(t.Context(), acquisitions, f.describeCaller())
		if err != nil {
			t.Fatal(err)
		}
		expectState(t, response.Leases[0], stateHeld, noReason)
		expectState(t, response.Leases[1], stateEnded, voleasev1.Reason_REASON_UNAVAILABLE)
	})
}
