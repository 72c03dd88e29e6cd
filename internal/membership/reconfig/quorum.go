package reconfig

import (
	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// HasQuorum reports whether the members that satisfy counts are a majority of each member
// set of cell.
func HasQuorum(cell placement.Cell, counts func(placement.MemberID) bool) bool {
	return hasMajority(cell.Members, counts) && (!cell.IsJoint() || hasMajority(cell.NextMembers, counts))
}

func hasMajority(members []placement.MemberID, counts func(placement.MemberID) bool) bool {
	return countMembers(members, counts) >= getMajoritySize(members)
}

func getMajoritySize(members []placement.MemberID) int { return len(members)/2 + 1 }

func countMembers(members []placement.MemberID, counts func(placement.MemberID) bool) int {
	count := 0
	for _, member := range members {
		if counts(member) {
			count++
		}
	}
	return count
}

// listCellsOf returns, in ascending order, the cells that have member in either set.
func listCellsOf(m *placement.Map, member placement.MemberID) []placement.CellID {
	var cells []placement.CellID
	for index, cell := range m.Cells {
		if cell.HasMember(member) {
			cells = append(cells, placement.CellID(index))
		}
	}
	return cells
}
