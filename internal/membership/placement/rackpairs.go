package placement

import "slices"

// maxRackGroupsPerPod bounds the size of a rackPairTable. Further racks share the entries of others.
const maxRackGroupsPerPod = 64

// rackPair is two indexes of rack groups, in ascending order.
type rackPair [2]int

// rackPairTable selects the cells of a home's new volumes by their replicas' racks. After a rack has
// failed, each standby then needs the acceptors of one cell instead of all those of its pod.
//
// The table is derived from one map version and is stored nowhere: an ID resolves without it.
type rackPairTable struct {
	// rackGroups has the racks of the home that have an acceptor. The map does not know the others.
	rackGroups map[string]int
	cells      map[rackPair][]CellID
}

// selectCells returns the cells of home label for a volume at replicaLocations. It returns nil, for any
// cell, unless the first location and a later one are a known pair of racks.
func (m *Map) selectCells(label int, replicaLocations []string) []CellID {
	if len(replicaLocations) < 2 || m.Homes[label].CellCount == 1 {
		return nil
	}
	table := m.getRackPairTable(label)
	first, isKnown := table.rackGroups[replicaLocations[0]]
	if !isKnown {
		return nil
	}
	for _, location := range replicaLocations[1:] {
		second, isKnown := table.rackGroups[location]
		cells := table.cells[rackPair{min(first, second), max(first, second)}]
		if isKnown && cells != nil {
			return cells
		}
	}
	return nil
}

// getRackPairTable builds a home's table on first use, because most nodes never generate an ID.
func (m *Map) getRackPairTable(label int) *rackPairTable {
	cached := &m.index.rackPairTables[label]
	if cached.Load() == nil {
		cached.Store(m.buildRackPairTable(&m.Homes[label]))
	}
	return cached.Load()
}

func (m *Map) buildRackPairTable(home *Home) *rackPairTable {
	table := &rackPairTable{rackGroups: map[string]int{}}
	var groupPods []string
	for _, pod := range home.Pods {
		racks := m.listRacks(pod)
		for index, rack := range racks {
			table.rackGroups[rack] = len(groupPods) + index%maxRackGroupsPerPod
		}
		groupPods = append(groupPods, slices.Repeat([]string{pod}, min(len(racks), maxRackGroupsPerPod))...)
	}
	var pairs []rackPair
	for second := range groupPods {
		for first := range second {
			if len(home.Pods) == 1 || groupPods[first] != groupPods[second] {
				pairs = append(pairs, rackPair{first, second})
			}
		}
	}
	table.cells = newPairBalancer(m, home, len(groupPods)).assignCells(pairs)
	return table
}

// listRacks returns the locations of the acceptors of pod, in ascending order.
func (m *Map) listRacks(pod string) []string {
	var racks []string
	for i := range m.Acceptors {
		if location := m.Acceptors[i].Location; GetPod(location) == pod {
			racks = append(racks, location)
		}
	}
	slices.Sort(racks)
	return slices.Compact(racks)
}
