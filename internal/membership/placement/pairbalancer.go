package placement

import (
	"math"
	"slices"
)

// balancePassCount is how often each pair selects its cells, given those of all other pairs.
const balancePassCount = 4

// pairBalancer assigns the cells of one home to pairs of racks. It minimizes the sum of the squared
// loads of the acceptors and of their racks: from all pairs, which is the steady state, and from the
// pairs of each rack, which is the takeover after that rack's failure. The latter also spreads the
// volumes of a large rack, whose size the map does not know.
type pairBalancer struct {
	firstCell CellID
	// cellDomains holds the load indexes of each cell's members and of their racks.
	cellDomains [][]int
	totalLoads  []int
	// rackLoads is indexed by rack group, and then like totalLoads.
	rackLoads [][]int
}

func newPairBalancer(m *Map, home *Home, rackGroupCount int) *pairBalancer {
	type domain struct {
		member MemberID
		rack   string
	}
	b := &pairBalancer{firstCell: home.FirstCell, cellDomains: make([][]int, home.CellCount)}
	indexes := map[domain]int{}
	for offset, cell := range m.Cells[home.FirstCell:][:home.CellCount] {
		for _, member := range cell.Members {
			acceptor, _ := m.FindAcceptor(member)
			for _, key := range []domain{{member: member}, {rack: acceptor.Location}} {
				if _, exists := indexes[key]; !exists {
					indexes[key] = len(indexes)
				}
				b.cellDomains[offset] = append(b.cellDomains[offset], indexes[key])
			}
		}
	}
	b.totalLoads = make([]int, len(indexes))
	for range rackGroupCount {
		b.rackLoads = append(b.rackLoads, make([]int, len(indexes)))
	}
	return b
}

// assignCells gives each pair one cell, or several if there are fewer pairs than cells.
func (b *pairBalancer) assignCells(pairs []rackPair) map[rackPair][]CellID {
	assigned := make(map[rackPair][]CellID, len(pairs))
	for range balancePassCount {
		for _, pair := range pairs {
			for _, cell := range assigned[pair] {
				b.addLoad(pair, cell, -1)
			}
			var cells []CellID
			for len(cells)*len(pairs) < len(b.cellDomains) {
				cell := b.findLeastLoadedCell(pair, cells)
				b.addLoad(pair, cell, 1)
				cells = append(cells, cell)
				slices.Sort(cells)
			}
			assigned[pair] = cells
		}
	}
	return assigned
}

func (b *pairBalancer) addLoad(pair rackPair, cell CellID, delta int) {
	for _, index := range b.cellDomains[cell-b.firstCell] {
		b.totalLoads[index] += delta
		b.rackLoads[pair[0]][index] += delta
		b.rackLoads[pair[1]][index] += delta
	}
}

// findLeastLoadedCell skips the cells in excluded, which is in ascending order.
func (b *pairBalancer) findLeastLoadedCell(pair rackPair, excluded []CellID) CellID {
	var best CellID
	bestLoad := math.MaxInt
	for offset, domains := range b.cellDomains {
		load := 0
		for _, index := range domains {
			load += b.totalLoads[index] + b.rackLoads[pair[0]][index] + b.rackLoads[pair[1]][index]
		}
		if load >= bestLoad {
			continue
		}
		cell := b.firstCell + CellID(offset)
		if _, isExcluded := slices.BinarySearch(excluded, cell); !isExcluded {
			best = cell
			bestLoad = load
		}
	}
	return best
}
