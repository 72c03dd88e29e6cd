package agent

import (
	"context"
	"errors"

	"github.com/jinhae-cloud/volease"
	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
)

var errResumed = errors.New("the drain was ended by Resume")

// drainState lasts from the first Drain call until Resume. Everything that a drain does to a standby follows from it
// and from table.handovers, so that Resume has nothing to undo.
type drainState struct {
	// ctx ends at Resume.
	ctx    context.Context //nolint:containedctx // It is shared by the Drain calls, and outlasts each.
	cancel context.CancelCauseFunc
}

// handover is a volease.Handover whose end the agent has not observed.
type handover struct {
	volease.Handover
	recordedAt rawTime
}

func (t *table) isDraining() bool { return t.drain != nil }

// isReliedOn reports whether the holder of volume may release it because this agent has confirmed, under any lease ID.
func (t *table) isReliedOn(volume volease.VolumeID) bool { return t.handovers[volume].ConfirmedAt != 0 }

// beginDrainCall refuses further acquisitions and confirmations. It returns a context that ends at Resume.
func (t *table) beginDrainCall() context.Context {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isDraining() {
		t.drain = &drainState{}
		t.drain.ctx, t.drain.cancel = context.WithCancelCause(context.Background())
		t.acquirer.setConfirming(false)
	}
	t.drainCallCount++
	return t.drain.ctx
}

func (t *table) endDrainCall() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.drainCallCount--
}

func (t *table) endDrain() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isDraining() {
		t.drain.cancel(errResumed)
		t.drain = nil
		t.acquirer.setConfirming(true)
		for volume := range iterateMap(t, t.handovers) {
			if !t.isDraining() && !t.isReliedOn(volume) {
				delete(t.handovers, volume)
			}
		}
	}
}

// drainWork is what a drain still has to do.
type drainWork struct {
	// leases need a standby check, and handovers a lookup.
	leases    []volease.VolumeID
	handovers []volease.Handover
	// keptVolumes holds the volumes that stay held, because no standby has confirmed.
	keptVolumes []string
	isComplete  bool
}

// advanceDrain withdraws the standbys on which no holder relies. It adds the leases that it returns to checked.
func (t *table) advanceDrain(ctx context.Context, checked map[*claim]bool) (work drainWork) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, c := range iterateMap(t, t.byID) {
		if ctx.Err() == nil && c.lease == nil && !t.isReliedOn(c.volume) && !t.isSuspensionPending(c) {
			t.releaseClaim(c, voleasev1.Reason_REASON_DRAINING)
		}
	}
	if ctx.Err() != nil {
		return work
	}
	// A claim that finishes during the loops can leave a handover that they skip.
	finishedCount := t.finishedCount
	for _, c := range iterateMap(t, t.byVolume) {
		switch {
		case c.lease == nil || c.hasEnded():
		case !checked[c]:
			checked[c] = true
			work.leases = append(work.leases, c.volume)
		case !c.isStopping && c.lease.IsHeld():
			work.keptVolumes = append(work.keptVolumes, c.volume.String())
		}
	}
	for volume, pending := range iterateMap(t, t.handovers) {
		if c := t.byVolume[volume]; c == nil || c.lease == nil {
			work.handovers = append(work.handovers, pending.Handover)
		}
	}
	work.isComplete = len(work.keptVolumes) == len(t.byVolume) && len(work.handovers) == 0 && t.finishedCount == finishedCount && ctx.Err() == nil
	return work
}

// addHandovers records the confirmations of running acquisitions.
func (t *table) addHandovers(confirmed []volease.Handover) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, added := range iterateSlice(t, confirmed) {
		if c := t.byVolume[added.ID]; c != nil && c.lease == nil {
			t.handovers[added.ID] = handover{added, t.readRawTime()}
		}
	}
}

// recordHandover must follow the end of the acquisition of c.
func (t *table) recordHandover(c *claim) {
	// Between two Drain calls, a client can take a kept volume out of service.
	isRetired := t.drainCallCount == 0 && c.endReason == voleasev1.Reason_REASON_RELEASED && !c.hasClientFailed && !c.isStopping
	switch {
	case c.confirmedAt != 0 && !c.isGrantReported:
		t.handovers[c.volume] = handover{volease.Handover{ID: c.volume, Token: c.getToken(), ConfirmedAt: c.confirmedAt}, t.readRawTime()}
	case c.lease != nil && t.isDraining() && !isRetired:
		t.handovers[c.volume] = handover{volease.Handover{ID: c.volume, Token: c.getToken()}, t.readRawTime()}
	case c.isGrantReported:
		delete(t.handovers, c.volume)
	}
}

// updateHandovers applies the result of Client.CheckHandovers to the handovers that have not changed meanwhile.
func (t *table) updateHandovers(ctx context.Context, checked, pending []volease.Handover) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, before := range iterateSlice(t, checked) {
		isCurrent := ctx.Err() == nil && t.handovers[before.ID].Handover == before
		if isCurrent {
			delete(t.handovers, before.ID)
		}
		if len(pending) > 0 && pending[0].ID == before.ID {
			if isCurrent {
				t.handovers[before.ID] = handover{pending[0], t.readRawTime()}
			}
			pending = pending[1:]
		}
	}
}

// forgetUnclaimedHandovers bounds table.handovers outside a drain. A client that has not acquired a volume again is no
// longer its standby.
func (t *table) forgetUnclaimedHandovers(now rawTime) {
	for volume, pending := range iterateMap(t, t.handovers) {
		if !t.isDraining() && now-pending.recordedAt >= volease.ConfirmationLifetime && t.byVolume[volume] == nil {
			delete(t.handovers, volume)
		}
	}
}

// beginShutdown refuses further acquisitions for good, stops all claims and returns them.
func (t *table) beginShutdown() (ending []*claim) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isShuttingDown = true
	for _, c := range iterateMap(t, t.byID) {
		if c.isSuspended {
			t.releaseClaim(c, voleasev1.Reason_REASON_DRAINING)
		}
	}
	for _, c := range iterateMap(t, t.byVolume) {
		t.stopClaim(c)
		ending = append(ending, c)
	}
	return ending
}
