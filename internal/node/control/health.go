package control

import (
	"slices"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// Health classifies the cells of a Survey.
type Health struct {
	m *placement.Map
	// statuses holds the acceptors that answered.
	statuses      map[placement.MemberID]Status
	unreachedSets map[placement.CellID][][]placement.MemberID
	hasCensus     map[placement.MemberID]bool
}

// ComputeHealth indexes the survey for questions about cells.
func (s Survey) ComputeHealth() Health {
	health := Health{m: s.Map, statuses: make(map[placement.MemberID]Status, len(s.Statuses)), unreachedSets: s.unreachedSets, hasCensus: s.hasCensus}
	for _, status := range s.Statuses {
		if status.Err == nil {
			health.statuses[status.Value.ID] = status.Value
		}
	}
	return health
}

// CountSpareMembers returns how many more voting members cell can lose before it or one of its holders loses a majority.
// It is negative only if the cell has no voting majority.
func (h Health) CountSpareMembers(cell placement.CellID) int {
	spareCount, holderCounts := h.countSpare(cell, Status.IsVoting)
	for _, holderCount := range holderCounts {
		if holderCount >= 0 { // A holder without a majority is no evidence about the cell.
			spareCount = min(spareCount, holderCount)
		}
	}
	return spareCount
}

// IsDegraded reports whether some member of cell is not healthy.
func (h Health) IsDegraded(id placement.CellID) bool {
	cell := h.m.Cells[id]
	return slices.ContainsFunc(slices.Concat(cell.Members, cell.NextMembers), func(member placement.MemberID) bool {
		return !h.statuses[member].IsHealthy()
	})
}

// ListCellsAtRisk returns the cells that have a member in stopping and would be left without a
// majority of ready members.
func (h Health) ListCellsAtRisk(stopping []placement.MemberID) []placement.CellID {
	isStopping := make(map[placement.MemberID]bool, len(stopping))
	for _, member := range stopping {
		isStopping[member] = true
	}
	var cells []placement.CellID
	for index, cell := range h.m.Cells {
		isAffected := slices.ContainsFunc(slices.Concat(cell.Members, cell.NextMembers), func(member placement.MemberID) bool { return isStopping[member] })
		if !isAffected {
			continue
		}
		remainsReady := func(status Status) bool {
			return status.IsReadyIn(placement.CellID(index), cell.Epoch) && !isStopping[status.ID]
		}
		spareCount, holderCounts := h.countSpare(placement.CellID(index), remainsReady)
		if slices.Min(append(holderCounts, spareCount)) < 0 {
			cells = append(cells, placement.CellID(index))
		}
	}
	return cells
}

// HoldersReachJoiningMembers reports whether each joining member of the joint cell id has a census, according
// to which every holder in that cell renews with it.
func (h Health) HoldersReachJoiningMembers(id placement.CellID) bool {
	cell := &h.m.Cells[id]
	return !slices.ContainsFunc(cell.NextMembers, func(member placement.MemberID) bool { return cell.IsJoining(member) && !h.hasCensus[member] }) &&
		!slices.ContainsFunc(slices.Concat(h.unreachedSets[id]...), cell.IsJoining)
}

// countSpare returns countSpareAmong for all members, and without each set of members that a holder does not reach.
func (h Health) countSpare(id placement.CellID, counts func(Status) bool) (spareCount int, holderCounts []int) {
	for _, unreached := range h.unreachedSets[id] {
		isReached := func(status Status) bool { return counts(status) && !slices.Contains(unreached, status.ID) }
		holderCounts = append(holderCounts, h.countSpareAmong(id, isReached))
	}
	return h.countSpareAmong(id, counts), holderCounts
}

// countSpareAmong returns the smallest excess over a majority in each member set of a cell, among
// the members that satisfy counts and know the cell's configuration.
func (h Health) countSpareAmong(id placement.CellID, counts func(Status) bool) int {
	cell := h.m.Cells[id]
	spareCount := placement.MaxCellSize
	for _, members := range [][]placement.MemberID{cell.Members, cell.NextMembers} {
		if len(members) == 0 {
			continue
		}
		count := 0
		for _, member := range members {
			if status, found := h.statuses[member]; found && status.MapVersion >= cell.Epoch && counts(status) {
				count++
			}
		}
		spareCount = min(spareCount, count-(len(members)/2+1))
	}
	return spareCount
}
