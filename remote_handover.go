package volease

import (
	"context"
	"errors"
	"fmt"

	"github.com/jinhae-cloud/volease/internal/engine/handover"
	"github.com/jinhae-cloud/volease/internal/engine/proposer"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/node/keyring"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// RequestHandler serves an operator's request that concerns lease and server. It runs on a goroutine of its own, and
// only once at a time per lease. ctx ends with the lease. The operator sees the first 160 bytes of an error.
type RequestHandler func(ctx context.Context, lease *Lease, server string) error

// WithHandover lets `volease transfer`, `evict` and `rebalance` move the lease. Once the standby named server, or the first
// one if server is empty, has confirmed that it can take over, handOver must stop acting as primary and call Release,
// StartRelease or Transfer before it returns. Such a release favours that standby. If handOver returns without one, the term
// goes on, and the operator is told. To remain a standby, acquire the lease again.
func WithHandover(handOver RequestHandler) AcquireOption {
	return AcquireOption{func(claim *proposer.Claim) {
		getLease(claim).handOver = handOver
		claim.Actions = claim.Actions&^wire.FlagHandOver | wire.FlagHandOver.If(handOver != nil)
	}}
}

// WithCopyRemoval lets `volease evict --remove-copies` change the volume's replica set. removeCopy returns nil once the
// set has no copy on server, which is a Config.Name.
func WithCopyRemoval(removeCopy RequestHandler) AcquireOption {
	return AcquireOption{func(claim *proposer.Claim) {
		getLease(claim).removeCopy = removeCopy
		claim.Actions = claim.Actions&^wire.FlagRemoveCopy | wire.FlagRemoveCopy.If(removeCopy != nil)
	}}
}

// startCall runs on the event loop.
func (c *Client) startCall(_ Instant, call *handover.Call) {
	lease := getLease(call.Claim)
	handler := lease.handOver
	if call.Action == wire.FlagRemoveCopy {
		handler = lease.removeCopy
	}
	c.loop.EnablePreemption()
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		select {
		case <-lease.Done():
			cancel()
		case <-ctx.Done():
		}
	}()
	go func() {
		defer cancel()
		err := handler(ctx, lease, call.Server)
		// The task has the class of a release, and so follows the handler's.
		_ = c.submit(transport.ClassRenewal, func(Instant) { call.Finish(err) }) // Close ends the term.
	}()
}

// RunHandovers is for the volease command and volease-bench. It runs job, whose OnResult must not block, and needs the
// members' keyring. After an error, no further request is sent.
func (c *Client) RunHandovers(ctx context.Context, job handover.Job) error {
	if !c.keys.Load().IsMember() {
		return fmt.Errorf("volease: request handovers: %w", keyring.ErrNotMember)
	}
	handover.SortRequests(job.Requests)
	return c.runJob(ctx, job)
}

func (c *Client) runJob(ctx context.Context, job handover.Job) error {
	done := make(chan struct{})
	job.OnDone = func() { c.wakeCaller(done) }
	var run *handover.Run
	if err := c.submit(transport.ClassLookup, func(Instant) { run = c.engine.Handovers.StartJob(job) }); err != nil {
		return err
	}
	err := c.waitFor(ctx, done)
	if err != nil && !errors.Is(err, ErrClosed) {
		_ = c.runOnLoop(context.WithoutCancel(ctx), transport.ClassLookup, func(now Instant) { run.Cancel(now) }) // It fails only after Close.
	}
	return err
}
