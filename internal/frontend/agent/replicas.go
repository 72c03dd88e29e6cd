package agent

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/jinhae-cloud/volease"
	voleasev1 "github.com/jinhae-cloud/volease/api/volease/v1"
)

const (
	maxOtherCopyCount = 8
	maxCopyIDLength   = 128
	// fixedPeerID stands for the other copy of a pair that has no IDs.
	fixedPeerID = ""
)

// replicaRequest is a client's copy of a volume. The table's mutex protects its fields.
type replicaRequest struct {
	volease.Replica
	otherCopyIDs []string
	// question is nil unless a grant waits for the other copies' generations.
	question *peerQuestion
	// latest is the highest generation that the client has named.
	latest volease.Generation
}

func parseReplica(replica *voleasev1.Replica) (*replicaRequest, error) {
	ids := replica.OtherCopyIds
	switch {
	case len(ids) == 0:
		ids = []string{fixedPeerID}
	case replica.SoleCopy:
		return nil, errors.New("sole_copy is set, expected no other_copy_ids")
	case len(ids) > maxOtherCopyCount:
		return nil, fmt.Errorf("other_copy_ids has %d elements, expected at most %d", len(ids), maxOtherCopyCount)
	case slices.ContainsFunc(ids, func(id string) bool { return id == "" || len(id) > maxCopyIDLength }):
		return nil, fmt.Errorf("other_copy_ids has an invalid ID, expected 1 to %d bytes each", maxCopyIDLength)
	}
	generation := convertGeneration(replica.Generation)
	return &replicaRequest{
		Replica:      volease.Replica{Generation: generation, IsSoleCopy: replica.SoleCopy, IsForced: replica.Force},
		otherCopyIDs: ids, latest: generation,
	}, nil
}

func parseReplicas(request *voleasev1.AcquireRequest, acquisitions []acquisition) (err error) {
	switch {
	case len(request.Replicas) == 0:
	case len(request.Replicas) != len(acquisitions):
		return newArgumentError("replicas has %d elements, expected 0 or %d", len(request.Replicas), len(acquisitions))
	case !request.Standby:
		return newArgumentError("replicas requires standby, because KeepAlive reports peer_question")
	}
	for i, replica := range request.Replicas {
		if acquisitions[i].replica, err = parseReplica(replica); err != nil {
			return newArgumentError("replicas[%d]: %w", i, err)
		}
	}
	return nil
}

// UpdateReplica implements voleasev1.AgentServiceHandler.
func (a *Agent) UpdateReplica(ctx context.Context, request *voleasev1.UpdateReplicaRequest) (_ *voleasev1.LeaseResponse, err error) {
	from := a.describeCaller(ctx)
	if len(request.Replicas) != len(request.LeaseIds) {
		return nil, newArgumentError("replicas has %d elements, expected %d", len(request.Replicas), len(request.LeaseIds))
	}
	updates := make([]*replicaRequest, len(request.Replicas))
	for i, replica := range request.Replicas {
		if updates[i], err = parseReplica(replica); err != nil {
			return nil, newArgumentError("replicas[%d]: %w", i, err)
		}
	}
	claims, err := a.resolveLeaseIDs(request.LeaseIds, from)
	if err != nil {
		return nil, err
	}
	isUpdated, waitingIndexes, err := a.table.updateReplicas(claims, updates)
	if err != nil {
		a.table.recordCancellation(claims)
		return nil, err
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentProbes)
	for _, i := range waitingIndexes {
		group.Go(func() error {
			// The table has changed, so the acquisition follows even if the client has given up.
			isUpdated[i] = a.leases.UpdateReplica(context.WithoutCancel(ctx), claims[i].volume, updates[i].Generation, updates[i].IsSoleCopy) == nil
			return nil
		})
	}
	_ = group.Wait() // No function returns an error.
	response := a.table.buildResponse(claims, from)
	for i, lease := range response.Leases {
		lease.ReplicaUpdated = isUpdated[i]
	}
	return response, nil
}

// checkDistinctClaims is for the methods that check each entry against the state before the request.
func checkDistinctClaims(claims []*claim) error {
	indexes := make(map[*claim]int, len(claims))
	for i, c := range claims {
		if first, isRepeated := indexes[c]; isRepeated {
			return newArgumentError("lease_ids[%d] repeats lease_ids[%d], expected distinct IDs", i, first)
		}
		indexes[c] = i
	}
	return nil
}

// updateReplicas changes the standbys among claims, or none if one update is invalid. That completes the update of
// a suspended standby. waitingIndexes has the others, whose acquisitions must follow.
func (t *table) updateReplicas(claims []*claim, updates []*replicaRequest) (isUpdated []bool, waitingIndexes []int, err error) {
	if err := checkDistinctClaims(claims); err != nil {
		return nil, nil, err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var standbyIndexes []int
	for i, c := range claims {
		switch {
		case c.hasEnded() || c.lease != nil:
		case c.replica == nil:
			return nil, nil, newArgumentError("lease_ids[%d] was acquired without replicas", i)
		case updates[i].Generation.Compare(c.replica.Generation) < 0:
			return nil, nil, newArgumentError("replicas[%d].generation is %s, expected at least %s", i, updates[i].Generation, c.replica.Generation)
		case updates[i].IsForced != c.replica.IsForced:
			return nil, nil, newArgumentError("replicas[%d].force is %t, expected the value of Acquire", i, updates[i].IsForced)
		default:
			standbyIndexes = append(standbyIndexes, i)
		}
	}
	isUpdated = make([]bool, len(claims))
	for _, i := range standbyIndexes {
		*claims[i].replica = *updates[i] // This also closes a question to the previous set.
		if isUpdated[i] = claims[i].isSuspended; !isUpdated[i] {
			waitingIndexes = append(waitingIndexes, i)
		}
	}
	return isUpdated, waitingIndexes, nil
}
