package agent

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/jinhae-cloud/volease"
	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
)

// canAdvanceTo reports whether r, which may be nil, is not ahead of next. No earlier generation has a higher token than next.
func (r *replicaRequest) canAdvanceTo(next volease.Generation) bool {
	return r != nil && (r.latest.Token < next.Token || r.latest.Sequence <= next.Sequence)
}

func convertGeneration(generation *voleasev1.Generation) volease.Generation {
	return volease.Generation{Token: generation.GetToken(), Sequence: generation.GetSequence()}
}

// PublishGeneration implements voleasev1.AgentServiceHandler.
func (a *Agent) PublishGeneration(ctx context.Context, request *voleasev1.PublishGenerationRequest) (*voleasev1.LeaseResponse, error) {
	from := a.describeCaller(ctx)
	if len(request.Generations) != len(request.LeaseIds) {
		return nil, newArgumentError("generations has %d elements, expected %d", len(request.Generations), len(request.LeaseIds))
	}
	claims, err := a.resolveLeaseIDs(request.LeaseIds, from)
	if err != nil {
		return nil, err
	}
	var isPublished []bool
	leases, err := a.table.beginPublications(claims, request.Generations)
	if err == nil {
		isPublished, err = publishGenerations(ctx, leases, request.Generations)
	}
	if err != nil {
		a.table.recordCancellation(claims)
		return nil, err
	}
	response := a.table.buildResponse(claims, from)
	for i, lease := range response.Leases {
		lease.GenerationPublished = isPublished[i]
	}
	return response, nil
}

// beginPublications returns the lease of each claim that has been granted, and nil for the others. It refuses
// the whole request if the library would refuse one generation.
func (t *table) beginPublications(claims []*claim, generations []*voleasev1.Generation) ([]heldLease, error) {
	if err := checkDistinctClaims(claims); err != nil {
		return nil, err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	leases := make([]heldLease, len(claims))
	for i, c := range claims {
		if leases[i] = c.lease; c.lease == nil {
			continue
		}
		if generation := convertGeneration(generations[i]); generation.Token != c.lease.Token() || !c.replica.canAdvanceTo(generation) {
			return nil, newArgumentError("generations[%d]: %w", i, volease.ErrInvalidGeneration)
		}
	}
	for i, c := range claims {
		if c.lease != nil {
			c.replica.latest = convertGeneration(generations[i])
		}
	}
	return leases, nil
}

func publishGenerations(ctx context.Context, leases []heldLease, generations []*voleasev1.Generation) ([]bool, error) {
	isPublished := make([]bool, len(leases))
	var group errgroup.Group
	group.SetLimit(maxConcurrentProbes)
	for i, lease := range leases {
		if lease == nil {
			continue
		}
		group.Go(func() error {
			isPublished[i] = lease.PublishGeneration(ctx, convertGeneration(generations[i])) == nil
			return ctx.Err() // The response reports the end of a lease.
		})
	}
	return isPublished, group.Wait()
}
