package volease

import (
	"context"

	"github.com/jinhae-cloud/volease/internal/engine/proposer"
	"github.com/jinhae-cloud/volease/internal/node/transport"
)

// ListLeases returns the leases that the client holds, from Acquire and from every LeaseSet, in no particular
// order. It uses no network. A lease that is valid or suspended throughout the call is listed once; one that begins or ends
// meanwhile may be listed, so check IsValid as always. The error is that of ctx, or ErrClosed.
func (c *Client) ListLeases(ctx context.Context) ([]*Lease, error) {
	var leases []*Lease
	var claims []*proposer.Claim
	hasNextPage := true
	for pageIndex := 0; hasNextPage; pageIndex++ {
		err := c.runOnLoop(ctx, transport.ClassAcquisition, func(now Instant) {
			claims, hasNextPage = c.engine.AppendHeldClaims(now, pageIndex, claims[:0])
		})
		if err != nil {
			return nil, err
		}
		for _, claim := range claims {
			leases = append(leases, getLease(claim))
		}
	}
	return leases, nil
}
