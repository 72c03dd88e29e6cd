package agent

import (
	"context"
	"errors"
	"slices"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/jinhae-cloud/volease"
	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
	"github.com/jinhae-cloud/volease/internal/config"
)

// resumption describes the last Transfer that kept the lease, after which the client may write again.
type resumption struct {
	at rawTime
	// connection is nil if no Transfer has kept the lease.
	connection *connection
}

// mayHaveOvertaken reports whether a Transfer may have been sent before the resumption, as one is that timed
// out and was retried. It would then not prove that the client has stopped. Requests are ordered only
// within a connection, where a cancellation also precedes the retry, and behind a connection's opening.
func (r resumption) mayHaveOvertaken(ctx context.Context, from caller) bool {
	if r.connection == nil {
		return false
	}
	return from.receivedAt < r.at || ctx.Err() != nil || (from.connection != r.connection && from.connection.openedAt < r.at)
}

// refuseOvertaken also closes the request's connection, so that the retry has a new one.
func refuseOvertaken(ctx context.Context) error {
	if call, found := connect.CallInfoForHandlerContext(ctx); found {
		call.ResponseHeader().Set("Connection", "close")
	}
	return connect.NewError(connect.CodeAborted, errors.New("this Transfer may predate one that kept the lease with REASON_NO_STANDBY; send it again"))
}

// Transfer implements voleasev1.AgentServiceHandler.
func (a *Agent) Transfer(ctx context.Context, request *voleasev1.TransferRequest) (*voleasev1.LeaseResponse, error) {
	from := a.describeCaller(ctx)
	if request.Server != "" {
		if err := config.ValidateName(request.Server); err != nil {
			return nil, newArgumentError("server: %w", err)
		}
	}
	claims, err := a.resolveLeaseIDs(request.LeaseIds, from)
	if err != nil {
		return nil, err
	}
	leases, isCurrent := a.table.beginTransfers(ctx, claims, from)
	if !isCurrent {
		a.table.recordCancellation(claims)
		return nil, refuseOvertaken(ctx)
	}
	a.transferClaims(ctx, claims, leases, request.Server)
	a.table.endTransfers(claims, from)
	response := a.table.buildResponse(claims, from)
	for _, lease := range response.Leases {
		switch {
		case lease.State != voleasev1.State_STATE_HELD:
		case lease.ValidForMs == 0:
			lease.State = voleasev1.State_STATE_STOPPING // Another Transfer is running, and may release the lease.
		default:
			lease.Reason = voleasev1.Reason_REASON_NO_STANDBY
		}
	}
	return response, nil
}

// transferClaims returns when the outcome of each transfer is in the table.
func (a *Agent) transferClaims(ctx context.Context, claims []*claim, leases []heldLease, server string) {
	// A transfer whose client disconnects must still reach its outcome before endTransfers.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), releaseTimeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(maxConcurrentProbes)
	for i, lease := range leases {
		if lease == nil {
			continue
		}
		group.Go(func() error {
			if err := lease.Transfer(ctx, server); !errors.Is(err, volease.ErrNoStandby) {
				// The client has stopped, so a transfer of unknown outcome becomes a release.
				a.table.releaseClaims(claims[i : i+1])
				<-claims[i].finished
			}
			return nil
		})
	}
	_ = group.Wait() // No function returns an error.
}

// beginTransfers returns the lease of each claim that is held, and nil for the others. These claims get no
// deadline until endTransfers. It returns false, and changes nothing, if the request may be outdated.
func (t *table) beginTransfers(ctx context.Context, claims []*claim, from caller) ([]heldLease, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if slices.ContainsFunc(claims, func(c *claim) bool { return !c.hasEnded() && c.resumption.mayHaveOvertaken(ctx, from) }) {
		return nil, false
	}
	leases := make([]heldLease, len(claims))
	for i, c := range claims {
		c.transferCount++
		if !c.hasEnded() {
			leases[i] = c.lease
		}
	}
	return leases, true
}

func (t *table) endTransfers(claims []*claim, from caller) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, c := range claims {
		c.transferCount--
		c.resumption = resumption{t.readRawTime(), from.connection}
	}
}
