package inventory

import (
	"context"
	"fmt"
	"math/bits"
	"slices"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

// Cluster is how this host reaches a cluster.
type Cluster struct {
	Client control.Client
	// Map may be out of date.
	Map *placement.Map
}

// memberSet has one bit for each position in a cell's Members, and above nextMembersShift for each in its NextMembers.
type memberSet = uint32

const nextMembersShift = 8

func hasQuorum(cell *placement.Cell, members memberSet) bool {
	hasMajority := bits.OnesCount8(uint8(members)) > len(cell.Members)/2
	return hasMajority && (!cell.IsJoint() || bits.OnesCount8(uint8(members>>nextMembersShift)) > len(cell.NextMembers)/2)
}

// answer is the result of a call to one acceptor.
type answer[T any] struct {
	value T
	// votes has the acceptor's bits for each cell in which it voted throughout the call. Elsewhere, a missing record proves nothing.
	votes      []memberSet
	mapVersion uint64
}

// callAcceptors returns the result of call for each acceptor of c.Map. If one has a newer map, it sets c.Map and starts over.
func callAcceptors[T any](ctx context.Context, c *Cluster, call func(placement.Acceptor) (T, error)) ([]control.Result[answer[T]], error) {
	for {
		results := control.CallEach(c.Map.Acceptors, func(member placement.Acceptor) (answer[T], error) { return callAcceptor(ctx, c, member, call) })
		index := slices.IndexFunc(results, func(result control.Result[answer[T]]) bool { return result.Value.mapVersion > c.Map.Version })
		if index < 0 {
			return results, ctx.Err()
		}
		newer, err := c.Client.GetMap(ctx, c.Map.Acceptors[index].Address.String(), c.Map.Version)
		if err != nil {
			return nil, err
		}
		c.Map = newer.Map
	}
}

func callAcceptor[T any](ctx context.Context, c *Cluster, member placement.Acceptor, call func(placement.Acceptor) (T, error)) (answer[T], error) {
	before, err := c.Client.GetStatus(ctx, member)
	if err != nil || before.MapVersion > c.Map.Version {
		return answer[T]{mapVersion: before.MapVersion}, err
	}
	value, err := call(member)
	if err != nil {
		return answer[T]{}, err
	}
	after, err := c.Client.GetStatus(ctx, member)
	if err != nil {
		return answer[T]{}, err
	}
	if after.Incarnation != before.Incarnation {
		return answer[T]{}, fmt.Errorf("acceptor %s has restarted during the call", member.Name)
	}
	return answer[T]{value, listVotes(c.Map, before), after.MapVersion}, nil
}

func listVotes(m *placement.Map, status control.Status) []memberSet {
	votes := make([]memberSet, len(m.Cells))
	for id, cell := range m.Cells {
		if status.MapVersion < cell.Epoch || !status.IsVoting() {
			continue
		}
		for setIndex, members := range [][]placement.MemberID{cell.Members, cell.NextMembers} {
			if index := slices.Index(members, status.ID); index >= 0 {
				votes[id] |= 1 << (setIndex*nextMembersShift + index)
			}
		}
	}
	return votes
}

// findQuorums reports for each cell of m whether a quorum of voting members has answered.
func findQuorums[T any](m *placement.Map, results []control.Result[answer[T]]) []bool {
	voters := make([]memberSet, len(m.Cells))
	for _, result := range results {
		for id, votes := range result.Value.votes {
			voters[id] |= votes
		}
	}
	quorums := make([]bool, len(m.Cells))
	for id := range quorums {
		quorums[id] = hasQuorum(&m.Cells[id], voters[id])
	}
	return quorums
}

// findFailure returns the error of the first acceptor of m whose call has failed, or nil.
func findFailure[T any](m *placement.Map, results []control.Result[T]) error {
	for index, result := range results {
		if result.Err != nil {
			return fmt.Errorf("acceptor %s: %w", m.Acceptors[index].Name, result.Err)
		}
	}
	return nil
}
