package volease

import (
	"context"
	"errors"
	"fmt"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// ErrNotWaiting means that a LeaseSet has no waiting request that LeaseSet.UpdateReplica can change.
var ErrNotWaiting = errors.New("volease: no request with WithReplica and at most this generation waits for the volume")

// UpdateReplica makes the waiting request for id state a newer generation, which the copy has stored. The request stays a
// standby throughout, and the holder's publication of that generation does not end it. Calls of Replica.AskPeer that have
// begun no longer count.
func (s *LeaseSet) UpdateReplica(ctx context.Context, id VolumeID, generation Generation, isSoleCopy bool) error {
	s.mutex.Lock()
	lease := s.waiting.Find(placement.GetVolumeKey(id))
	s.mutex.Unlock()
	isUpdated := false
	if lease != nil {
		done := make(chan struct{})
		err := s.client.submit(transport.ClassAcquisition, func(now Instant) {
			isUpdated = s.client.engine.UpdateCandidate(now, &lease.claim, generation.convert(), isSoleCopy)
			s.client.wakeCaller(done)
		})
		if err == nil {
			err = s.client.waitFor(ctx, done)
		}
		if err != nil {
			return err
		}
	}
	if !isUpdated {
		return fmt.Errorf("%w: %s, generation %s", ErrNotWaiting, id, generation)
	}
	return nil
}
