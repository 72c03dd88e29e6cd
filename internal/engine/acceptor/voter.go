package acceptor

import (
	"slices"

	"github.com/jinhae-cloud/volease/internal/engine/paxoslease"
	"github.com/jinhae-cloud/volease/internal/engine/wire"
	"github.com/jinhae-cloud/volease/internal/membership/placement"
	"github.com/jinhae-cloud/volease/internal/node/clock"
)

type cellState struct {
	epoch      uint64
	memberHash uint32
	canVote    bool
	// hasLeft is set if the acceptor was a member under an earlier map, and is none now.
	isMember, hasLeft bool
}

// voter decides whether the acceptor may vote (R3, R8, C2, M2).
type voter struct {
	gate  paxoslease.Gate
	cells []cellState
	// isCatchingUp is set if canVote is false for a cell of which the acceptor is a member.
	isCatchingUp bool
}

// configure reports whether the acceptor has left a cell, or may vote in a further one.
func (v *voter) configure(id placement.MemberID, clusterMap *placement.Map, canVote func(placement.CellID) bool) bool {
	hasChanged := false
	cells := make([]cellState, len(clusterMap.Cells))
	for index := range cells {
		previous := v.getCell(placement.CellID(index))
		cell := &clusterMap.Cells[index]
		next := cellState{epoch: cell.Epoch, memberHash: cell.ComputeMemberHash(), isMember: cell.HasMember(id)}
		next.canVote = next.isMember && canVote(placement.CellID(index))
		next.hasLeft = !next.isMember && (previous.isMember || previous.hasLeft)
		hasChanged = hasChanged || next.hasLeft != previous.hasLeft || next.canVote != previous.canVote
		cells[index] = next
	}
	v.cells = cells
	v.isCatchingUp = slices.ContainsFunc(cells, func(cell cellState) bool { return cell.isMember && !cell.canVote })
	return hasChanged
}

func (v *voter) getCell(id placement.CellID) cellState {
	if int(id) >= len(v.cells) {
		return cellState{}
	}
	return v.cells[id]
}

func (v *voter) mayVote(now clock.Instant, cell placement.CellID) bool {
	return v.getCell(cell).canVote && v.gate.ComputeWaitLeft(now) <= 0
}

// findRefusal returns why the acceptor casts no vote in the configuration that request names, or 0.
func (v *voter) findRefusal(now clock.Instant, request *wire.Entry) wire.Refusal {
	switch state, epoch := v.getCell(request.Cell), request.Epoch; {
	case epoch < state.epoch:
		return wire.RefusalSuperseded // C2
	case epoch == state.epoch && request.MemberHash != state.memberHash:
		return wire.RefusalSuperseded // C1: the sender has a version that the map store has lost.
	case v.gate.ComputeWaitLeft(now) > 0:
		return wire.RefusalRestartWait // R3
	case epoch > state.epoch:
		return wire.RefusalNotVoting // C1: only the sender may have that version.
	case !state.canVote:
		return wire.RefusalNotVoting // M2
	default:
		return 0
	}
}

// computeExpiry returns until when to hold request, or why not.
func (v *voter) computeExpiry(now clock.Instant, stamp paxoslease.Stamp, request *wire.Entry) (clock.Instant, wire.Refusal) {
	if refusal := v.findRefusal(now, request); refusal != 0 {
		return 0, refusal
	}
	if !v.gate.AllowsDuration(request.Duration) {
		return 0, wire.RefusalDuration // R3
	}
	expiry, isCurrent := v.gate.ComputeExpiry(stamp, request.Duration, now)
	if !isCurrent {
		return 0, wire.RefusalStaleStamp // R8
	}
	return expiry, 0
}
