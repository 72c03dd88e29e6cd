package reconfig

import (
	"cmp"
	"slices"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// ListJointCells returns the cells of m whose quorum needs both member sets.
func ListJointCells(m *placement.Map) []placement.CellID {
	return selectCells(m, (*placement.Cell).IsJoint)
}

// ListChangingCells returns the cells of m that are in the middle of a change.
func ListChangingCells(m *placement.Map) []placement.CellID {
	return selectCells(m, (*placement.Cell).IsChanging)
}

func selectCells(m *placement.Map, isSelected func(*placement.Cell) bool) []placement.CellID {
	var cells []placement.CellID
	for index := range m.Cells {
		if isSelected(&m.Cells[index]) {
			cells = append(cells, placement.CellID(index))
		}
	}
	return cells
}

// ListMovedCells returns the cells of current that have other members in target.
func ListMovedCells(current, target *placement.Map) []placement.CellID {
	var cells []placement.CellID
	for index, cell := range current.Cells {
		if !haveSameMembers(cell.Members, target.Cells[index].Members) {
			cells = append(cells, placement.CellID(index))
		}
	}
	return cells
}

// ListNewCells returns the cells that only target has.
func ListNewCells(current, target *placement.Map) []placement.CellID {
	var cells []placement.CellID
	for index := len(current.Cells); index < len(target.Cells); index++ {
		cells = append(cells, placement.CellID(index))
	}
	return cells
}

// listCellsChangedSince returns the cells of m that version, or a later one, has changed or added.
func listCellsChangedSince(m *placement.Map, version uint64) []placement.CellID {
	var cells []placement.CellID
	for index, cell := range m.Cells {
		if cell.Epoch >= version {
			cells = append(cells, placement.CellID(index))
		}
	}
	return cells
}

// findLastChangeVersion returns the newest version that changed a cell of m or ended a change.
func findLastChangeVersion(m *placement.Map) uint64 {
	version := m.History.ChangeVersion
	for _, cell := range m.Cells {
		version = max(version, cell.Epoch)
	}
	return version
}

// ListChangingAcceptors returns the acceptors that the change in progress adds and removes. Without changing cells,
// leaving has those that the last change removed, unless it was aborted.
func ListChangingAcceptors(head *placement.Map) (joining, leaving []placement.Acceptor, err error) {
	if len(ListChangingCells(head)) == 0 {
		if !head.History.IsChangeAborted {
			leaving = head.ListRetiredSince(head.History.ChangeVersion)
		}
		return nil, leaving, nil
	}
	finished, finishErr := DeriveFinished(head)
	aborted, abortErr := deriveAborted(head)
	if err := cmp.Or(finishErr, abortErr); err != nil {
		return nil, nil, err
	}
	return ListAbsentAcceptors(head.Acceptors, aborted), ListAbsentAcceptors(head.Acceptors, finished), nil
}

// IsTargetReached reports whether applying target to current, which has no changing cell,
// would change nothing.
func IsTargetReached(current, target *placement.Map) bool {
	return len(current.Cells) == len(target.Cells) && len(ListMovedCells(current, target)) == 0 &&
		current.Timing == target.Timing && haveSameMembers(current.Pods, target.Pods) &&
		haveSameMembers(current.Acceptors, target.Acceptors)
}

// deriveProbe returns the version in which each moved cell has its new members as planned ones. It changes no quorum.
func deriveProbe(head, target *placement.Map) (*placement.Map, error) {
	return head.DeriveNext(func(next *placement.Map) {
		for _, id := range ListMovedCells(head, target) {
			next.Cells[id].PlannedMembers = slices.Clone(target.Cells[id].Members)
		}
		addJoiningAcceptors(next, ListAbsentAcceptors(target.Acceptors, head))
	})
}

// deriveJoint returns the version in which each moved cell has both member sets (C2). New
// homes appear only in the final version, because an abort could not remove them.
func deriveJoint(head, target *placement.Map) (*placement.Map, error) {
	return head.DeriveNext(func(next *placement.Map) {
		for _, id := range ListMovedCells(head, target) {
			next.Cells[id].NextMembers = slices.Clone(target.Cells[id].Members)
			next.Cells[id].PlannedMembers = nil
		}
		addJoiningAcceptors(next, ListAbsentAcceptors(target.Acceptors, head))
	})
}

// addJoiningAcceptors adds those of candidates to m that are members, or planned members, of a cell.
func addJoiningAcceptors(m *placement.Map, candidates []placement.Acceptor) {
	for _, acceptor := range candidates {
		if slices.ContainsFunc(m.Cells, func(cell placement.Cell) bool {
			return cell.HasMember(acceptor.ID) || slices.Contains(cell.PlannedMembers, acceptor.ID)
		}) {
			m.Acceptors = append(m.Acceptors, acceptor)
		}
	}
}

// deriveTarget returns the version that has the content of target. Every moved cell must be
// joint in head, with the members of target as its second set.
func deriveTarget(head, target *placement.Map) (*placement.Map, error) {
	return head.DeriveNext(func(next *placement.Map) {
		selectMemberSets(next, true)
		next.Timing = target.Timing
		next.Acceptors, next.Pods, next.Homes = target.Acceptors, target.Pods, target.Homes
		next.Cells = append(next.Cells, target.Cells[len(head.Cells):]...)
	})
}

// DeriveFinished returns the version in which every changing cell of head has its new members. It
// may be committed only after a joint version and its barrier (C2, C3).
func DeriveFinished(head *placement.Map) (*placement.Map, error) {
	return head.DeriveNext(func(next *placement.Map) { selectMemberSets(next, true) })
}

// deriveAborted returns the version in which every changing cell of head has its old members.
func deriveAborted(head *placement.Map) (*placement.Map, error) {
	return head.DeriveNext(func(next *placement.Map) { selectMemberSets(next, false) })
}

// selectMemberSets ends a change: it keeps one member set of each changing cell, and removes the acceptors that
// this leaves in no cell.
func selectMemberSets(m *placement.Map, keepsNextMembers bool) {
	m.History.ChangeVersion, m.History.IsChangeAborted = m.Version, !keepsNextMembers
	isUnused := map[placement.MemberID]bool{}
	for _, id := range ListChangingCells(m) {
		cell := &m.Cells[id]
		dropped := cell.GetTargetMembers()
		if keepsNextMembers {
			cell.Members, dropped = dropped, cell.Members
		}
		for _, member := range dropped {
			isUnused[member] = true
		}
		cell.NextMembers, cell.PlannedMembers = nil, nil
	}
	for _, cell := range m.Cells {
		for _, member := range cell.Members {
			delete(isUnused, member)
		}
	}
	m.Acceptors = slices.DeleteFunc(m.Acceptors, func(acceptor placement.Acceptor) bool { return isUnused[acceptor.ID] })
}

// ListAbsentAcceptors returns the acceptors that m does not list.
func ListAbsentAcceptors(acceptors []placement.Acceptor, m *placement.Map) []placement.Acceptor {
	return slices.DeleteFunc(slices.Clone(acceptors), func(acceptor placement.Acceptor) bool {
		_, found := m.FindAcceptor(acceptor.ID)
		return found
	})
}

// mergeAcceptors returns the acceptors of m, followed by those that only others has.
func mergeAcceptors(m *placement.Map, others []placement.Acceptor) []placement.Acceptor {
	return slices.Concat(m.Acceptors, ListAbsentAcceptors(others, m))
}

// haveSameMembers compares two lists without duplicates, ignoring their order.
func haveSameMembers[T comparable](a, b []T) bool {
	inA := make(map[T]bool, len(a))
	for _, element := range a {
		inA[element] = true
	}
	return len(a) == len(b) && !slices.ContainsFunc(b, func(element T) bool { return !inA[element] })
}
