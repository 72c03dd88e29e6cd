package agent

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
)

// Drain implements voleasev1.AgentServiceHandler. A cancellation does not end it, so that it has one outcome.
func (a *Agent) Drain(ctx context.Context, _ *voleasev1.DrainRequest) (*voleasev1.DrainResponse, error) {
	if err := a.checkLeasesEnabled(); err != nil {
		return nil, err
	}
	ctx = context.WithoutCancel(ctx)
	held, withdrawn := a.table.beginDrain()
	a.config.Logger.Info("draining", "held_count", len(held), "standby_count", len(withdrawn))
	ending := a.table.stopConfirmedClaims(ctx, held)
	// A standby on which another drain relies wins its lease first.
	withdrawn = slices.DeleteFunc(withdrawn, func(c *claim) bool {
		<-c.decided
		return a.table.getLease(c) == nil
	})
	ending = append(ending, a.table.stopConfirmedClaims(ctx, withdrawn)...)
	_ = waitForReleases(ctx, ending) // It fails only if the context ends.

	kept := a.table.listKeptVolumes()
	a.config.Logger.Info("drained", "released_count", len(ending), "kept_count", len(kept))
	return &voleasev1.DrainResponse{
		ReleasedCount: uint32(len(ending)),
		KeptCount:     uint32(len(kept)),
		KeptVolumeIds: kept[:countFittingElements(kept, func(volume string) int { return len(volume) })],
	}, nil
}

// Resume implements voleasev1.AgentServiceHandler.
func (a *Agent) Resume(context.Context, *voleasev1.ResumeRequest) (*voleasev1.ResumeResponse, error) {
	if err := a.checkLeasesEnabled(); err != nil {
		return nil, err
	}
	a.table.endDrain()
	a.config.Logger.Info("accepting acquisitions")
	return &voleasev1.ResumeResponse{}, nil
}

// beginDrain refuses further acquisitions. It returns the claims that have been granted, and withdraws the others.
func (t *table) beginDrain() (held, withdrawn []*claim) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isDraining = true
	for _, c := range t.byID {
		if c.isSuspended {
			withdrawn = append(withdrawn, c)
		}
	}
	for _, c := range t.byVolume {
		if c.lease != nil {
			c.isWithdrawing = true
			held = append(held, c)
		} else {
			withdrawn = append(withdrawn, c)
		}
	}
	for _, c := range withdrawn {
		c.isWithdrawing, c.hasPendingWithdrawal = true, true
		t.withdrawIfDue(c)
		if c.hasPendingWithdrawal {
			t.acquirer.stopConfirming(c.volume)
		}
	}
	return held, withdrawn
}

// withdrawIfDue performs a pending withdrawal once handoverEndsAt has passed. The acquirer knows only the
// confirmations of the current acquisition.
func (t *table) withdrawIfDue(c *claim) {
	if !c.hasPendingWithdrawal || t.isSuspensionPending(c) || t.handoverEndsAt[c.volume] > t.readRawTime() {
		return
	}
	c.hasPendingWithdrawal = false
	switch {
	case c.isSuspended:
		t.releaseClaim(c, voleasev1.Reason_REASON_DRAINING)
	case !c.hasEnded() && c.lease == nil:
		t.acquirer.withdrawAcquisition(c.volume)
	}
}

// stopConfirmedClaims stops each granted claim whose standby confirms, and returns those that will end.
func (t *table) stopConfirmedClaims(ctx context.Context, claims []*claim) (ending []*claim) {
	for batch := range slices.Chunk(claims, maxBatchSize) {
		isConfirmed := make([]bool, len(batch))
		var group errgroup.Group
		group.SetLimit(maxConcurrentProbes)
		for i, c := range batch {
			group.Go(func() error {
				isConfirmed[i] = c.lease.ConfirmTransfer(ctx, "") == nil // The library bounds the wait.
				return nil
			})
		}
		_ = group.Wait() // No function returns an error.
		ending = append(ending, t.stopForDrain(batch, isConfirmed)...)
	}
	return ending
}

func (t *table) stopForDrain(claims []*claim, isConfirmed []bool) (ending []*claim) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for i, c := range claims {
		if isConfirmed[i] && t.isDraining {
			t.stopForHandover(c, voleasev1.Reason_REASON_DRAINING)
		}
		if c.hasEnded() || c.isStopping() {
			ending = append(ending, c)
		}
	}
	return ending
}

// listKeptVolumes returns the volumes whose leases are held, in ascending order.
func (t *table) listKeptVolumes() (volumes []string) {
	for _, c := range t.listClaims() {
		if t.getLease(c) != nil {
			volumes = append(volumes, c.volume.String())
		}
	}
	slices.Sort(volumes)
	return volumes
}

func (t *table) endDrain() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isDraining = false
}

// beginShutdown refuses further acquisitions for good, stops all claims and returns them.
func (t *table) beginShutdown() (ending []*claim) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isShuttingDown = true
	for _, c := range t.byID {
		if c.isSuspended {
			t.releaseClaim(c, voleasev1.Reason_REASON_DRAINING)
		}
	}
	for _, c := range t.byVolume {
		t.stopClaim(c, voleasev1.Reason_REASON_DRAINING)
		ending = append(ending, c)
	}
	return ending
}
