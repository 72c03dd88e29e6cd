package volease

import (
	"context"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/handover"
	"github.com/jinhae-cloud/volease/internal/engine/lookup"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// ConfirmationLifetime is how long a holder may rely on ConfirmStandby before it releases the lease or calls
// Lease.ExpectSuccessor.
const ConfirmationLifetime = 15 * time.Second

// handoverBatchSize bounds the standby checks or lookups that one call runs at a time. A dead standby takes 300 ms per
// batch, so 20,000 leases take less than 2 s.
const handoverBatchSize = 4096

// Handover is a change of a volume's primary in which this server takes part, as the holder or as a standby.
type Handover struct {
	ID VolumeID
	// Token is that of the term that is handed over, or 0 while a standby does not know it.
	Token uint64
	// ConfirmedAt is when this server last confirmed as a standby, or 0 if it was the holder.
	ConfirmedAt Instant
}

// isEndedBy reports whether answer shows a later term, a deletion or, to a standby, a holder that no longer relies on it.
func (h Handover) isEndedBy(answer lookup.Answer) bool {
	switch {
	case answer.Holder == "":
		return answer.IsDeleted
	case h.Token != 0 && answer.Token > h.Token:
		return true
	case h.ConfirmedAt == 0, answer.ExpectsSuccessor:
		return false
	default:
		return answer.AskedAt.Sub(h.ConfirmedAt) >= ConfirmationLifetime
	}
}

// Drain hands the client's leases of ids to their first standbys, through their WithHandover handlers. It takes a batch at
// a time, so that each volume waits only briefly for its successor, also if a whole rack is drained. It returns the volumes for
// which no lookup has shown one: for lack of a lease, a handler or a standby, or because timeout has passed without progress.
// It omits those that a lookup has shown as deleted. A timeout of 0 means 30 s.
// Call LeaseSet.SetConfirming first, so that a server that is drained at the same time hands nothing to this one.
func (c *Client) Drain(ctx context.Context, ids []VolumeID, timeout time.Duration) (remaining []VolumeID, err error) {
	refs, err := c.resolveAll(ctx, ids)
	if err != nil {
		return nil, err
	}
	isFinished := map[placement.VolumeKey]bool{}
	job := handover.NewDrain(refs, timeout)
	job.OnResult = func(result handover.Result) {
		isFinished[result.Volume.Key] = isFinished[result.Volume.Key] || result.Outcome.IsSuccess()
	}
	if err := c.runJob(ctx, job); err != nil {
		return nil, err
	}
	for index, ref := range refs {
		if !isFinished[ref.Key] {
			remaining = append(remaining, ids[index])
		}
	}
	return remaining, nil
}

// CheckHandovers looks the volumes up, and returns the handovers that are still pending; pass those to the next call.
// A handover ends when a primary confirms a higher token, or `volease volume delete` has deleted the volume. For a standby,
// which must have stopped confirming, it also ends when the holder has not called ExpectSuccessor within ConfirmationLifetime.
// A drain is complete when none is left.
func (c *Client) CheckHandovers(ctx context.Context, handovers []Handover) (pending []Handover, err error) {
	for chunk := range slices.Chunk(handovers, handoverBatchSize) {
		ids := make([]VolumeID, len(chunk))
		for index, checked := range chunk {
			ids[index] = checked.ID
		}
		batch := &lookupBatch{client: c, entries: make([]lookupBatchEntry, len(ids))}
		if batch.refs, err = c.resolveAll(ctx, ids); err != nil {
			return nil, err
		}
		if err := c.runLookupPass(ctx, batch, nil); err != nil {
			return nil, err
		}
		for index, checked := range chunk {
			if answer := batch.entries[index].answer; !checked.isEndedBy(answer) {
				checked.Token = max(checked.Token, answer.Token)
				pending = append(pending, checked)
			}
		}
	}
	return pending, nil
}
