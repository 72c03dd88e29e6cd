package cli

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/handover"
	"github.com/jinhae-cloud/volease/internal/frontend/inventory"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// inventoryLockTimeout limits the wait for a command that has the inventory's lock, and may be stopped.
const inventoryLockTimeout = time.Minute

// findDeletedVolumes corrects the failures of the volumes that have been deleted since. A standby that stops before its
// holder, for example, fails a request at once.
func (s *handoverSession) findDeletedVolumes(ctx context.Context) error {
	failures := s.report.listFailures()
	job := handover.Job{OnResult: func(result handover.Result) {
		if result.Outcome == handover.OutcomeDeleted {
			for _, failure := range failures[result.Volume] {
				s.report.markDeleted(failure)
			}
		}
	}}
	job.Requests = handover.BuildRequests(slices.Collect(maps.Keys(failures)), handover.GoalDeleted, "")
	return s.client.RunHandovers(ctx, job)
}

// refuteDeletions fails the requests for volumes that the inventory has again. The acceptors learn of that only at the
// next grant. No job may be running.
func (r *handoverReport) refuteDeletions(ctx context.Context, file inventory.File) error {
	if r.counts[handover.OutcomeDeleted] == 0 {
		return nil
	}
	listed, err := r.listDeletedInInventory(ctx, file)
	if len(listed) > 0 {
		lockCtx, cancel := context.WithTimeout(ctx, inventoryLockTimeout)
		defer cancel()
		// A deletion tells the acceptors before it updates the inventory. Without the lock, the first result stands.
		if file.WaitForWriters(lockCtx) == nil {
			listed, err = r.listDeletedInInventory(ctx, file)
		}
	}
	r.mutex.Lock() // The progress is still being printed.
	defer r.mutex.Unlock()
	for _, key := range listed {
		result := r.results[key]
		result.Outcome = handover.OutcomeNoPrimary
		r.storeResult(key, result)
	}
	return err
}

func (r *handoverReport) listDeletedInInventory(ctx context.Context, file inventory.File) (listed []resultKey, err error) {
	deleted := map[placement.VolumeKey][]resultKey{}
	for key, result := range r.results {
		if result.Outcome == handover.OutcomeDeleted {
			deleted[key.volume] = append(deleted[key.volume], key)
		}
	}
	ids, err := file.ListIDs(ctx)
	if errors.Is(err, inventory.ErrNoInventory) {
		return nil, nil
	}
	for _, id := range ids {
		listed = append(listed, deleted[placement.GetVolumeKey(id)]...)
	}
	return listed, err
}
