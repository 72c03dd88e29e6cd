package agent

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/jinhae-cloud/volease"
	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
)

// drainPassTimeout outlasts a standby check that waits in a long queue.
const drainPassTimeout = 5 * time.Second

// Drain implements voleasev1.AgentServiceHandler. A cancellation does not end it, so that it has one outcome.
func (a *Agent) Drain(context.Context, *voleasev1.DrainRequest) (*voleasev1.DrainResponse, error) {
	if err := a.checkLeasesEnabled(); err != nil {
		return nil, err
	}
	ctx := a.table.beginDrainCall()
	defer a.table.endDrainCall()
	stats := a.table.getStats()
	a.config.Logger.Info("draining", "held_count", stats.HeldCount, "standby_count", stats.StandbyCount)
	checked := map[*claim]bool{}
	kept, err := a.runDrain(ctx, checked)
	if err != nil {
		a.config.Logger.Warn("the drain failed", "error", err)
		if ctx.Err() != nil {
			return nil, connect.NewError(connect.CodeAborted, context.Cause(ctx))
		}
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	slices.Sort(kept)
	releasedCount := len(checked) - len(kept)
	a.config.Logger.Info("drained", "released_count", releasedCount, "kept_count", len(kept))
	return &voleasev1.DrainResponse{
		ReleasedCount: uint32(releasedCount),
		KeptCount:     uint32(len(kept)),
		KeptVolumeIds: kept[:countFittingElements(kept, estimateVolumeIDSize)],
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

// runDrain returns the volumes without a standby, once only those are left and no handover is pending. It adds each lease that
// it has tried to hand over to checked. A timeout only ends the call: the standbys and handovers stay.
func (a *Agent) runDrain(ctx context.Context, checked map[*claim]bool) (keptVolumes []string, err error) {
	confirmed, err := a.leases.ListHandovers(ctx)
	if err != nil {
		return nil, err
	}
	a.table.addHandovers(confirmed)
	// A release that is not delivered takes a lease duration, and so does the restart wait of a cell.
	progressTimeout := volease.ConfirmationLifetime + 2*a.config.Client.LeaseDuration()
	for progressAt := time.Now(); ctx.Err() == nil; time.Sleep(min(minDrainPollInterval+time.Since(progressAt)/4, maxDrainPollInterval)) {
		work := a.table.advanceDrain(ctx, checked)
		if work.isComplete {
			return work.keptVolumes, nil
		}
		// The next calls of advanceDrain find the leases that stay, and the handovers that take longer.
		if _, err := a.config.Client.Drain(ctx, work.leases, drainPassTimeout); err != nil {
			return nil, err
		}
		pending, err := a.config.Client.CheckHandovers(ctx, work.handovers)
		if err != nil {
			return nil, err
		}
		a.table.updateHandovers(ctx, work.handovers, pending)
		if len(work.leases) > 0 || len(pending) < len(work.handovers) {
			progressAt = time.Now()
		} else if time.Since(progressAt) > progressTimeout {
			return nil, newPendingHandoverError(pending, progressTimeout)
		}
	}
	return nil, ctx.Err()
}

func newPendingHandoverError(pending []volease.Handover, timeout time.Duration) error {
	const maxListedCount = 5
	volumes := make([]string, len(pending))
	for index, handover := range pending {
		volumes[index] = handover.ID.String()
	}
	slices.Sort(volumes)
	return fmt.Errorf("no lookup has shown a new primary for %d volumes within %s, among them %s; keep this server running, and drain again or resume; "+
		"if such a volume is no longer needed, first run `volease volume delete` with its ID",
		len(volumes), timeout, strings.Join(volumes[:min(len(volumes), maxListedCount)], ", "))
}
