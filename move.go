package volease

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jinhae-cloud/volease/internal/placement"
	"github.com/jinhae-cloud/volease/internal/proposer"
)

// ErrMoveConflict means that a replica's stored ID belongs to another move, or has missed a step.
var ErrMoveConflict = placement.ErrMoveConflict

// termPollInterval separates the attempts to observe a term while a lease changes its holder.
const termPollInterval = 50 * time.Millisecond

// MoveVolume gives a volume a new ID, with the home of replicaLocations, and returns it. The volume never has two
// primaries, and its tokens keep rising. Any client that may acquire can call it; see docs/moving-volumes.md.
//
// It calls distribute with two joint IDs and then with the new one. distribute must pass the offered ID to every
// replica and VM host of the volume, in a fixed order, and stop at the first error. Each of them durably stores the
// result of AdvanceVolumeID, and ends its leases, requests and watches under other IDs, before it acknowledges.
//
// After an error or a crash the volume stays usable. Repeat the call, with the same id or with any stored one.
func (c *Client) MoveVolume(ctx context.Context, id VolumeID, replicaLocations []string,
	distribute func(ctx context.Context, offered VolumeID) error,
) (VolumeID, error) {
	if c.keys.Load().IsReadOnly() {
		return VolumeID{}, ErrReadOnly
	}
	move, err := c.maps.getMap().PlanMove(id, replicaLocations)
	if errors.Is(err, ErrUnknownHome) {
		c.maps.refresh(ctx)
		move, err = c.maps.getMap().PlanMove(id, replicaLocations)
	}
	if err == nil && move.Source != move.Destination {
		err = c.runJointSteps(ctx, move, distribute)
	}
	if err == nil {
		err = distribute(ctx, move.Destination)
	}
	if err != nil {
		return VolumeID{}, err
	}
	return move.Destination, nil
}

// AdvanceVolumeID returns the ID that a replica or VM host must use after MoveVolume has offered it one. That is
// stored again if the offer is a repetition or was delayed. The error matches ErrMoveConflict.
func AdvanceVolumeID(stored, offered VolumeID) (VolumeID, error) {
	return placement.AdvanceVolumeID(stored, offered)
}

func (c *Client) runJointSteps(ctx context.Context, move placement.Move, distribute func(context.Context, VolumeID) error) error {
	// A joint ID has no holder while the destination is unavailable.
	err := c.acquireAndRelease(ctx, move.Destination)
	if err != nil && !errors.Is(err, ErrHeld) {
		return err
	}
	for _, id := range []VolumeID{move.GetPrepareID(), move.GetCommitID()} {
		err = distribute(ctx, id)
		if err != nil {
			return err
		}
	}
	// A term under the commit ID raises the destination's tokens above all of the source's.
	return c.waitForTerm(ctx, move.GetCommitID())
}

// waitForTerm returns nil once a server has held the lease of id during the call. If no other does, this one does.
func (c *Client) waitForTerm(ctx context.Context, id VolumeID) error {
	for {
		_, err := c.Lookup(ctx, id)
		if !errors.Is(err, ErrUnknown) {
			return err
		}
		err = c.acquireAndRelease(ctx, id)
		if !errors.Is(err, ErrHeld) {
			return err
		}
		time.Sleep(termPollInterval)
	}
}

func (c *Client) acquireAndRelease(ctx context.Context, id VolumeID) error {
	// The coordinator is no primary. A claim that guards an unstarted one is never confirmed to a lookup.
	hideFromLookups := AcquireOption{func(claim *proposer.Claim) { claim.Guarded = new(proposer.Claim) }}
	lease, err := c.TryAcquire(ctx, id, withoutGenerationCheck(), hideFromLookups)
	if err != nil {
		return fmt.Errorf("%w for %s", err, id)
	}
	return lease.Release(ctx)
}
