package control

import (
	"cmp"
	"slices"

	"github.com/jinhae-cloud/volease/internal/membership/placement"
)

// maxCellRangeCount keeps an answer with Versions, including its HTTP header, within one packet of 1,280 bytes.
const maxCellRangeCount = 32

// CellRanges is a set of cells. Each element has the first and the last cell of a range.
type CellRanges [][2]placement.CellID

// Has reports whether cell is in the set.
func (r CellRanges) Has(cell placement.CellID) bool {
	return slices.ContainsFunc(r, func(bounds [2]placement.CellID) bool { return bounds[0] <= cell && cell <= bounds[1] })
}

// FindUnchangedCells returns cells that are equal in m and in its ancestor with the given version, so that member may vote in
// them without m (M10). If there are more than maxCellRangeCount ranges, it keeps those with the most cells of member.
func FindUnchangedCells(m *placement.Map, member placement.MemberID, version uint64) CellRanges {
	if m.GetState(member).IsLost() {
		return nil
	}
	var ranges CellRanges
	cellCounts, isExtensible := map[placement.CellID]int{}, false // The key is the first cell of a range.
	for id := range placement.CellID(len(m.Cells)) {
		if cell := &m.Cells[id]; cell.Epoch > version {
			isExtensible = false
		} else if cell.HasMember(member) {
			if !isExtensible {
				ranges, isExtensible = append(ranges, [2]placement.CellID{id, id}), true
			}
			last := &ranges[len(ranges)-1]
			last[1] = id
			cellCounts[last[0]]++
		}
	}
	slices.SortStableFunc(ranges, func(a, b [2]placement.CellID) int { return cmp.Compare(cellCounts[b[0]], cellCounts[a[0]]) })
	return ranges[:min(len(ranges), maxCellRangeCount)]
}
