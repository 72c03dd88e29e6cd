package agent

import (
	"context"

	"connectrpc.com/connect"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
	"github.com/jinhae-cloud/volease/internal/node/hostclock"
)

// describeCaller must be called before a method can block.
func (a *Agent) describeCaller(ctx context.Context) caller {
	sender := getPeer(ctx)
	// A client can change its time namespace after it has connected, so each request is checked.
	return caller{receivedAt: a.table.readRawTime(), sharesClocks: hostclock.IsSharedWith(sender.pid), connection: sender.connection}
}

// Acquire implements voleasev1.AgentServiceHandler.
func (a *Agent) Acquire(ctx context.Context, request *voleasev1.AcquireRequest) (*voleasev1.LeaseResponse, error) {
	from := a.describeCaller(ctx)
	if err := a.checkLeasesEnabled(); err != nil {
		return nil, err
	}
	acquisitions, err := a.parseAcquireRequest(request)
	if err != nil {
		return nil, err
	}
	err = a.bindToWriter(ctx, request, acquisitions)
	if err != nil {
		return nil, err
	}
	return a.runAcquisitions(ctx, acquisitions, from)
}

// runAcquisitions takes the entries of one request, which differ only in what concerns their volumes.
func (a *Agent) runAcquisitions(ctx context.Context, acquisitions []acquisition, from caller) (*voleasev1.LeaseResponse, error) {
	if err := a.acquireTurn.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	claims, err := a.table.addClaims(acquisitions, from)
	a.acquireTurn.Release(1)
	if err != nil {
		return nil, connect.NewError(connect.CodeResourceExhausted, err)
	}
	if !acquisitions[0].isStandby {
		resumeTimeouts := a.table.suspendTimeouts(claims)
		for _, c := range claims {
			_ = waitForClose(ctx, c.decided) // It fails only if ctx ends.
		}
		resumeTimeouts()
	}
	if err := ctx.Err(); err != nil {
		_ = a.acquireTurn.Acquire(context.WithoutCancel(ctx), 1) // It fails only if the context ends.
		defer a.acquireTurn.Release(1)
		a.table.abandonClaims(claims)
		return nil, err
	}
	return a.table.buildResponse(claims, from), nil
}

// KeepAlive implements voleasev1.AgentServiceHandler. The keep-alive timeout counts from the
// arrival of the request, because a waiting request does not prove that the client is alive.
func (a *Agent) KeepAlive(ctx context.Context, request *voleasev1.KeepAliveRequest) (*voleasev1.LeaseResponse, error) {
	from := a.describeCaller(ctx)
	from.isWaiting = request.Wait
	claims, err := a.resolveLeaseIDs(request.LeaseIds, from)
	if err != nil {
		return nil, err
	}
	if request.Wait {
		delay, subscribed := a.table.subscribe(claims)
		subscribed.waitForChange(ctx, delay)
		a.table.unsubscribe(claims, subscribed)
	}
	if err := ctx.Err(); err != nil {
		a.table.recordCancellation(claims)
		return nil, err
	}
	return a.table.buildResponse(claims, from), nil
}

// Release implements voleasev1.AgentServiceHandler.
func (a *Agent) Release(ctx context.Context, request *voleasev1.ReleaseRequest) (*voleasev1.LeaseResponse, error) {
	from := a.describeCaller(ctx)
	claims, err := a.resolveLeaseIDs(request.LeaseIds, from)
	if err != nil {
		return nil, err
	}
	a.table.releaseClaims(claims)
	if err := waitForReleases(ctx, claims); err != nil {
		return nil, err
	}
	return a.table.buildResponse(claims, from), nil
}
