package control

import (
	"context"
	"slices"
	"time"

	"github.com/jinhae-cloud/volease/internal/membership/consensus"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

const (
	// mapAdoptionTimeout exceeds the time after which an acceptor reports a stalled write.
	mapAdoptionTimeout      = 5 * time.Second
	mapAdoptionPollInterval = 250 * time.Millisecond
)

// RepeatWhileMapIsAdopted repeats survey, for a limited time, while a cell lacks a majority only because some members
// have yet to get its newest configuration. Every change of a cell passes through that state.
func RepeatWhileMapIsAdopted(ctx context.Context, survey func() (Survey, error)) (Survey, error) {
	for deadline := time.Now().Add(mapAdoptionTimeout); ; {
		result, err := survey()
		if err != nil || !result.isAwaitingMap() || time.Now().After(deadline) {
			return result, err
		}
		select {
		case <-time.After(mapAdoptionPollInterval):
		case <-ctx.Done():
			return result, ctx.Err()
		}
	}
}

func (s Survey) isAwaitingMap() bool {
	statuses := s.ComputeHealth().statuses
	return slices.ContainsFunc(s.Map.Cells, func(cell placement.Cell) bool {
		isVoting := func(member placement.MemberID) bool { return statuses[member].IsVotingIn(&cell) }
		return !consensus.HasQuorum(cell, isVoting) && consensus.HasQuorum(cell, func(member placement.MemberID) bool {
			version := statuses[member].MapVersion
			return isVoting(member) || 0 < version && version < cell.Epoch
		})
	})
}

// IsVotingIn reports whether the acceptor, a member of cell, votes in that configuration.
func (s Status) IsVotingIn(cell *placement.Cell) bool {
	return s.IsVoting() && s.MapVersion >= cell.Epoch
}
