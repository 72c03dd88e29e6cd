package volease

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/jinhae-cloud/volease/internal/engine/proposer"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// AcquireOption changes how a lease is acquired or kept. The zero value changes nothing.
type AcquireOption struct{ apply func(*proposer.Claim) }

// WithRank orders the candidates for a volume: when the lease is free, a lower rank goes first. The
// default is 0, and ranks outside 0 to 255 count as the nearest of these. A rank never takes the
// lease from a holder.
func WithRank(rank int) AcquireOption {
	return AcquireOption{func(claim *proposer.Claim) { claim.Rank = uint8(min(max(rank, 0), math.MaxUint8)) }}
}

// WithMinToken makes the lease's token exceed token. Pass the highest token that the volume's storage has
// stored. Other terms can raise that during the wait, so read it again after the grant, and release the lease
// and repeat the call unless Lease.Token is higher. Tokens then keep rising whatever the acceptors' wall
// clocks show. A value above 9,000,000,000,000,000 that the volume has not reached is refused with ErrLimit.
func WithMinToken(token uint64) AcquireOption {
	return AcquireOption{func(claim *proposer.Claim) { claim.MinToken = token }}
}

// WithKeepAliveTimeout suspends the lease's renewal whenever Lease.KeepAlive has not been called for
// timeout, so that the volume moves if its worker hangs on an otherwise healthy server. 0 disables
// the check, and a negative timeout is an error.
func WithKeepAliveTimeout(timeout time.Duration) AcquireOption {
	return AcquireOption{func(claim *proposer.Claim) { claim.KeepAliveTimeout = timeout }}
}

// Acquire waits as a standby until this client holds the lease of id, or ctx ends. ctx does not
// affect the returned lease. Cancelling it is how a replica withdraws as a candidate. Calls for one
// volume on one client are granted one after another. If ctx is cancelled with an error as its cause,
// a grant that races with the cancellation is released as after Lease.MarkFailed.
func (c *Client) Acquire(ctx context.Context, id VolumeID, options ...AcquireOption) (*Lease, error) {
	for {
		lease, err := c.acquire(ctx, id, false, options)
		if lease != nil || err != nil {
			return lease, err
		}
	}
}

// TryAcquire is Acquire without waiting as a standby. It returns ErrHeld if another server or call
// has the lease, and ErrUnavailable if no majority votes within about 2 s. While other candidates
// compete for a lease that has no holder, it waits for its turn among them, for about 4 s at most,
// and returns ErrHeld once one of them has proposed.
func (c *Client) TryAcquire(ctx context.Context, id VolumeID, options ...AcquireOption) (*Lease, error) {
	lease, err := c.acquire(ctx, id, true, options)
	if lease == nil && err == nil {
		return nil, ErrUnavailable
	}
	return lease, err
}

// acquire makes one claim. It returns nil and no error if the term ended before it could be returned.
func (c *Client) acquire(ctx context.Context, id VolumeID, isTry bool, options []AcquireOption) (*Lease, error) {
	lease, err := c.newLease(ctx, id, isTry, options)
	if err != nil {
		return nil, err
	}
	decided := make(chan struct{})
	lease.decided = decided
	if err := lease.start(); err != nil {
		return nil, err
	}
	if err := c.waitFor(ctx, decided); err != nil {
		if !errors.Is(context.Cause(ctx), ctx.Err()) {
			lease.MarkFailed() // The release of a candidate that has failed counts like an expiry.
		}
		// The caller has not seen the lease, so a grant that races with this is released too.
		_ = c.submit(transport.ClassAcquisition, func(now Instant) { c.engine.Release(now, &lease.claim) }) // Close ends the claim.
		return nil, err
	}
	switch {
	case errors.Is(lease.Err(), ErrUnavailable):
		return nil, c.addCause(ctx, lease.Err())
	case lease.Token() == 0:
		return nil, lease.Err()
	case lease.IsHeld(): // A suspended term can resume, so the caller needs its Lease.
		return lease, nil
	default:
		return nil, ctx.Err()
	}
}

func (c *Client) newLease(ctx context.Context, id VolumeID, isTry bool, options []AcquireOption) (*Lease, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if c.keys.Load().IsReadOnly() {
		return nil, ErrReadOnly
	}
	ref, err := c.resolve(ctx, id)
	if err != nil {
		return nil, err
	}
	c.maps.hasClaims.Store(true)
	lease := &Lease{client: c, id: id}
	lease.claim.Volume, lease.claim.Try, lease.claim.Listener = ref, isTry, (*leaseListener)(lease)
	for _, option := range options {
		if option.apply != nil {
			option.apply(&lease.claim)
		}
	}
	if timeout := lease.claim.KeepAliveTimeout; timeout < 0 {
		return nil, fmt.Errorf("volease: WithKeepAliveTimeout: timeout %s is negative", timeout)
	}
	return lease, nil
}

func (l *Lease) start() error {
	return l.client.submit(transport.ClassAcquisition, func(now Instant) { l.client.engine.Acquire(now, &l.claim) })
}
