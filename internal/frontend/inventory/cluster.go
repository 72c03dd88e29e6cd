package inventory

import (
	"context"
	"fmt"
	"math/bits"
	"slices"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/control"
)

// AcceptorClient is the part of control.Client that a Cluster uses.
type AcceptorClient interface {
	GetStatus(ctx context.Context, member placement.Acceptor) (control.Status, error)
	ProbeStatus(ctx context.Context, member placement.Acceptor) (control.Status, error)
	GetMap(ctx context.Context, address string, aboveVersion uint64) (control.SignedMap, error)
	ListLiveKeys(ctx context.Context, member placement.Acceptor) (control.LiveKeys, error)
	ListCandidates(ctx context.Context, member placement.Acceptor, server string) (control.Candidates, error)
	SelectIdleKeys(ctx context.Context, member placement.Acceptor, keys []placement.VolumeKey) ([]placement.VolumeKey, error)
	DeleteVolumes(ctx context.Context, member placement.Acceptor, keys []placement.VolumeKey) error
	CancelDeletions(ctx context.Context, member placement.Acceptor, keys []placement.VolumeKey) error
}

// Cluster is how this host reaches a cluster.
type Cluster struct {
	Client AcceptorClient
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
	votes []memberSet
	// status precedes the call, and mapVersion follows it.
	status     control.Status
	mapVersion uint64
}

// callAcceptors returns the result of call for each acceptor of c.Map. If one has a newer map, it sets c.Map and starts over.
func callAcceptors[T any](ctx context.Context, c *Cluster, call func(placement.Acceptor) (T, error)) (results []control.Result[answer[T]], err error) {
	_, err = control.RepeatWhileMapIsAdopted(ctx, func() (control.Survey, error) {
		results, err = callAtNewestMap(ctx, c, call)
		survey := control.Survey{Map: c.Map}
		for _, result := range results {
			survey.Statuses = append(survey.Statuses, control.Result[control.Status]{Value: result.Value.status, Err: result.Err})
		}
		return survey, err
	})
	return results, err
}

func callAtNewestMap[T any](ctx context.Context, c *Cluster, call func(placement.Acceptor) (T, error)) ([]control.Result[answer[T]], error) {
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
	// Leases use only UDP, so a member that answers only on TCP does not vote.
	before, err := c.Client.ProbeStatus(ctx, member)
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
	return answer[T]{value, listVotes(c.Map, before), before, after.MapVersion}, nil
}

func listVotes(m *placement.Map, status control.Status) []memberSet {
	votes := make([]memberSet, len(m.Cells))
	for id, cell := range m.Cells {
		if !status.IsVotingIn(&cell) {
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

// listVoters returns for each cell of m the voting members that have answered.
func listVoters[T any](m *placement.Map, results []control.Result[answer[T]]) []memberSet {
	voters := make([]memberSet, len(m.Cells))
	for _, result := range results {
		for id, votes := range result.Value.votes {
			voters[id] |= votes
		}
	}
	return voters
}

// findQuorums reports for each cell of m whether a quorum of voting members has answered.
func findQuorums[T any](m *placement.Map, results []control.Result[answer[T]]) []bool {
	quorums := make([]bool, len(m.Cells))
	for id, voters := range listVoters(m, results) {
		quorums[id] = hasQuorum(&m.Cells[id], voters)
	}
	return quorums
}

// findNonVoter is findFailure that also reports an acceptor that has answered, but does not vote.
func findNonVoter[T any](m *placement.Map, results []control.Result[answer[T]]) error {
	if err := findFailure(m, results); err != nil {
		return err
	}
	for _, result := range results {
		if status := result.Value.status; m.IsCellMember(status.ID) && !status.IsVoting() {
			return fmt.Errorf("acceptor %s: %s", status.Name, status.Describe())
		}
	}
	return nil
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
