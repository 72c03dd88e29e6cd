package agent

import (
	"context"

	"golang.org/x/sync/errgroup"

	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
	"github.com/jinhae-cloud/volease/internal/node/config"
)

// transferMode is what a Transfer may do to one claim. A client stops before it sends Transfer, and resumes only
// after the response to its latest one. Each such response raises the claim's version. So a request that names the
// current version proves that the client is still stopped, whatever the order of arrival.
type transferMode uint8

const (
	// transferNothing applies to a claim that holds no lease.
	transferNothing transferMode = iota
	// transferAtOnce applies if the request names the current version. One without versions names 0.
	transferAtOnce
	// transferRefused applies if the request names another version.
	transferRefused
)

// transfer is one entry of a Transfer request.
type transfer struct {
	claim *claim
	lease heldLease
	mode  transferMode
}

// Transfer implements voleasev1.AgentServiceHandler.
func (a *Agent) Transfer(ctx context.Context, request *voleasev1.TransferRequest) (*voleasev1.LeaseResponse, error) {
	from := a.describeCaller(ctx)
	if request.Server != "" {
		if err := config.ValidateName(request.Server); err != nil {
			return nil, newArgumentError("server: %w", err)
		}
	}
	if count := len(request.Versions); count != 0 && count != len(request.LeaseIds) {
		return nil, newArgumentError("versions has %d elements, expected 0 or %d", count, len(request.LeaseIds))
	}
	claims, err := a.resolveLeaseIDs(request.LeaseIds, from)
	if err != nil {
		return nil, err
	}
	return a.table.transferClaims(ctx, claims, request, from)
}

func (t *table) transferClaims(ctx context.Context, claims []*claim, request *voleasev1.TransferRequest, from caller) (*voleasev1.LeaseResponse, error) {
	resumeTimeouts := t.suspendTimeouts(claims)
	transfers := t.beginTransfers(claims, request)
	var group errgroup.Group
	group.SetLimit(maxConcurrentProbes)
	for _, entry := range transfers {
		group.Go(func() error {
			t.runTransfer(ctx, entry, request.Server)
			return nil
		})
	}
	_ = group.Wait() // No function returns an error.
	err := ctx.Err()
	if err == nil {
		t.raiseVersions(transfers)
	}
	resumeTimeouts()
	if err != nil {
		t.recordCancellation(claims)
		return nil, err
	}
	response := t.buildResponse(claims, from)
	for i, lease := range response.Leases {
		switch {
		case lease.State != voleasev1.State_STATE_HELD:
		case transfers[i].mode == transferRefused:
			lease.Reason = voleasev1.Reason_REASON_OUTDATED_VERSION
			lease.ValidForMs, lease.DeadlineBoottimeNs, lease.DeadlineMonotonicRawNs = 0, 0, 0
			lease.Epoch, lease.ValidInEpochMs = 0, 0
		default:
			lease.Reason = voleasev1.Reason_REASON_NO_STANDBY
		}
	}
	return response, nil
}

func (t *table) beginTransfers(claims []*claim, request *voleasev1.TransferRequest) []transfer {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	transfers := make([]transfer, len(claims))
	for i, c := range claims {
		transfers[i] = transfer{claim: c, lease: c.lease, mode: transferNothing}
		var version uint64
		if len(request.Versions) > 0 {
			version = request.Versions[i]
		}
		if version != c.version {
			transfers[i].mode = transferRefused
		} else if c.lease != nil && !c.hasEnded() {
			transfers[i].mode = transferAtOnce
			c.transferCount++
		}
	}
	return transfers
}

// runTransfer returns when the outcome of entry is in the table. The library bounds the wait for the standby.
func (t *table) runTransfer(ctx context.Context, entry transfer, server string) {
	if entry.mode != transferAtOnce {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, releaseTimeout)
	defer cancel()
	_ = entry.lease.Transfer(ctx, server) // After any error, only the lease's state tells the outcome.
	if isReleased := t.endTransfer(entry.claim); isReleased {
		<-entry.claim.finished
	}
}

func (t *table) endTransfer(c *claim) (isReleased bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !c.lease.IsHeld() {
		t.releaseClaim(c, voleasev1.Reason_REASON_RELEASED)
	}
	c.transferCount--
	t.transferEnded.Broadcast()
	return c.hasEnded()
}

// raiseVersions permits a response after which the client resumes. It waits for the outcome of each
// Transfer that began under an earlier version.
func (t *table) raiseVersions(transfers []transfer) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, entry := range transfers {
		if entry.mode == transferRefused {
			continue
		}
		entry.claim.version++
		for entry.claim.transferCount > 0 {
			t.transferEnded.Wait()
		}
	}
}
