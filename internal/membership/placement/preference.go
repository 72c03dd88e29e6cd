package placement

import "slices"

// ListPreferredMembers returns the Members of cell, in the order in which clients choose a majority of them
// (R12). The first majority is in the home's own pods where possible, and spreads the home's cells evenly over
// racks and acceptors. Callers must not change the result.
func (m *Map) ListPreferredMembers(cell CellID) []MemberID {
	return m.index.getPreferredMembers()[cell]
}

func (m *Map) buildPreferredMembers() [][]MemberID {
	preferred := make([][]MemberID, len(m.Cells))
	for index := range m.Homes {
		m.orderMembers(&m.Homes[index], preferred)
	}
	for transit := range m.Forwarding.TransitTargets {
		preferred[transit] = m.Cells[transit].Members
	}
	return preferred
}

func (m *Map) orderMembers(home *Home, preferred [][]MemberID) {
	firstPod, secondPod := m.getServingPods(home)
	rackLoads := map[string]int{}
	memberLoads := map[MemberID]int{}
	computeCost := func(id MemberID) []int {
		acceptor, _ := m.FindAcceptor(id)
		distance := 1
		if pod := GetPod(acceptor.Location); pod == firstPod || pod == secondPod {
			distance = 0
		}
		return []int{distance, rackLoads[acceptor.Location], memberLoads[id]}
	}
	for cell := int(home.FirstCell); cell < int(home.FirstCell)+home.CellCount; cell++ {
		// The rotation breaks ties differently in each cell.
		members := m.Cells[cell].Members
		members = slices.Concat(members[cell%len(members):], members[:cell%len(members)])
		slices.SortStableFunc(members, func(a, b MemberID) int { return slices.Compare(computeCost(a), computeCost(b)) })
		for _, id := range members[:len(members)/2+1] {
			acceptor, _ := m.FindAcceptor(id)
			rackLoads[acceptor.Location]++
			memberLoads[id]++
		}
		preferred[cell] = members
	}
}
