package placement

import (
	"cmp"
	"math"
	"slices"
)

// assigner chooses the members of every cell of an unsealed map. The placement rules come
// first (see cost); load, fan-out and the mix of members only break ties.
type assigner struct {
	m          *Map
	candidates []*candidate
	cells      []*cellState
}

func newAssigner(m *Map, cellSize int) *assigner {
	a := &assigner{m: m}
	pods := a.addCandidates()
	a.removeSpares(pods)
	isGrouped := len(pods) > maxUngroupedPodCount
	assignPodGroups(m.Pods, pods)
	servingPods := map[string]*podState{}
	for _, pod := range m.Pods {
		servingPods[pod.Name] = pods[pod.ServedBy]
	}
	a.addCells(servingPods, cellSize, isGrouped)
	for _, pod := range pods {
		pod.selectGateways(isGrouped)
	}
	return a
}

// addCells fills a.cells with the current members that are candidates. Shared cells start from those of the first.
func (a *assigner) addCells(servingPods map[string]*podState, cellSize int, isGrouped bool) {
	candidates := make(map[MemberID]*candidate, len(a.candidates))
	for _, c := range a.candidates {
		candidates[c.id] = c
	}
	sharedCells := map[sharingKey]*cellState{}
	for _, home := range a.m.Homes {
		pods := [2]*podState{servingPods[home.Pods[0]], servingPods[home.Pods[len(home.Pods)-1]]}
		for offset := range CellID(home.CellCount) {
			id, key := home.FirstCell+offset, makeSharingKey(pods, offset)
			cell := &cellState{ids: []CellID{id}, pods: pods, size: cellSize}
			if pods[0] != pods[1] {
				cell.kind, cell.isShared = twoPodHome, isGrouped
				for _, pod := range pods {
					pod.maxCellsPerPair = max(pod.maxCellsPerPair, home.CellCount)
				}
			}
			if first := sharedCells[key]; cell.isShared && first != nil {
				first.ids = append(first.ids, id)
				continue
			} else if cell.isShared {
				sharedCells[key] = cell
			}
			current := a.m.Cells[id].Members
			for _, memberID := range current {
				if member, exists := candidates[memberID]; exists && len(cell.members) < cellSize {
					cell.addMember(member)
				}
			}
			cell.currentMembers, cell.isChanged = current, len(cell.members) < cellSize || len(current) != cellSize
			a.cells = append(a.cells, cell)
		}
	}
}

// addCandidates fills a.candidates and returns the pods by name. The order is by ID, so the
// order of lines in the topology file does not affect the cells.
func (a *assigner) addCandidates() map[string]*podState {
	indexes := map[[2]string]int{}
	getIndex := func(level, name string) int {
		key := [2]string{level, name}
		if _, exists := indexes[key]; !exists {
			indexes[key] = len(indexes)
		}
		return indexes[key]
	}
	pods := map[string]*podState{}
	sorted := slices.SortedFunc(slices.Values(a.m.Acceptors), func(x, y Acceptor) int { return cmp.Compare(x.ID, y.ID) })
	for _, acceptor := range sorted {
		podName := GetPod(acceptor.Location)
		c := &candidate{
			id:   acceptor.ID,
			host: getIndex("host", acceptor.Host), rack: getIndex("rack", acceptor.Location),
			pod: getIndex("pod", podName), zone: getIndex("zone", GetZone(acceptor.Location)),
			sharedCellCounts: map[*candidate]int{},
		}
		pod := pods[podName]
		if pod == nil {
			pod = &podState{index: c.pod, zone: c.zone, hasOneRack: true}
			pods[podName] = pod
		}
		c.podState = pod
		pod.candidates = append(pod.candidates, c)
		pod.hasOneRack = pod.hasOneRack && c.rack == pod.candidates[0].rack
		a.candidates = append(a.candidates, c)
	}
	return pods
}

// assignMembers writes the chosen members to the map's cells.
func (a *assigner) assignMembers() {
	// The last member is usually the witness. It is chosen after all other members of all
	// cells, when the load of every acceptor from its own pod's homes is known.
	for _, reservedCount := range []int{1, 0} {
		for _, cell := range a.cells {
			for len(cell.members) < cell.size-reservedCount {
				member, _ := a.selectCandidate(cell, nil, math.MaxUint64)
				cell.addMember(member)
			}
		}
	}
	// A move that balances load lowers the cost of no cell, but where a host spans racks it
	// can make a cheaper replacement possible.
	for a.improveCells() || a.balanceLoad() { //nolint:revive // the conditions do the work
	}
	for _, cell := range a.cells {
		members := make([]MemberID, len(cell.members))
		for i, member := range cell.members {
			members[i] = member.id
		}
		slices.Sort(members)
		for _, id := range cell.ids {
			if !slices.Equal(slices.Sorted(slices.Values(a.m.Cells[id].Members)), members) {
				a.m.Cells[id].Members = slices.Clone(members)
			}
		}
	}
}

// selectCandidate returns the best acceptor to add to cell in place of skipped, which may be
// nil. It returns false if none costs less than costLimit.
func (a *assigner) selectCandidate(cell *cellState, skipped *candidate, costLimit cost) (*candidate, bool) {
	var best *candidate
	bestCost, bestPenalty := costLimit, 0
	scan := func(candidates []*candidate) {
		for _, c := range candidates {
			addedCost, isAllowed := cell.computeCost(c, skipped)
			if !isAllowed || addedCost > bestCost || addedCost == costLimit {
				continue
			}
			if addedCost == bestCost && cell.computeLoadPenalty(c) > bestPenalty {
				continue
			}
			if penalty := cell.computeLoadPenalty(c) + cell.computeMixPenalty(c); addedCost < bestCost || penalty < bestPenalty {
				best, bestCost, bestPenalty = c, addedCost, penalty
			}
		}
	}
	scan(cell.pods[0].candidates)
	if cell.pods[1] != cell.pods[0] {
		scan(cell.pods[1].candidates)
	}
	if cell.isShared || bestCost > costOutsideHome || bestCost == costOutsideHome && best != nil {
		scan(a.candidates)
	}
	return best, best != nil
}

// penaltyPerCell outweighs every result of computeMixPenalty.
const penaltyPerCell = 1 << 16

func (c *cellState) computeLoadPenalty(added *candidate) int {
	if c.isInHome(added) {
		return added.homeCellCounts[c.kind] * penaltyPerCell
	}
	return (added.homeCellCounts[twoPodHome] + 2*(added.witnessCellCount+countIf(added.isRelay()))) * penaltyPerCell
}

// computeMixPenalty prefers members that share few cells, so that two failures affect few
// cells at once.
func (c *cellState) computeMixPenalty(added *candidate) int {
	if !c.isInHome(added) {
		return 0
	}
	penalty := 0
	for _, member := range c.members {
		shared := member.sharedCellCounts[added]
		penalty += shared * shared
	}
	return min(penalty, penaltyPerCell-1)
}

// improveCells replaces members where that satisfies the placement rules better, and
// reports whether it replaced any.
func (a *assigner) improveCells() bool {
	hasImproved := false
	for _, cell := range a.cells {
		for _, member := range slices.Clone(cell.members) {
			currentCost, _ := cell.computeCost(member, member)
			if currentCost == 0 {
				continue
			}
			if replacement, found := a.selectCandidate(cell, member, currentCost); found {
				cell.replaceMember(member, replacement)
				hasImproved = true
			}
		}
	}
	return hasImproved
}

// balanceLoad moves memberships to equally suitable acceptors of the same pod that are in
// at least two fewer cells, and reports whether it moved any. The largest differences go
// first, so that no membership moves twice, and cells that change anyway go before others.
func (a *assigner) balanceLoad() bool {
	hasMoved := false
	for cellCount := a.findLoadBelow(math.MaxInt); cellCount >= 2; {
		hasPassMoved := false
		for _, isChanged := range []bool{true, false} {
			for _, cell := range a.cells {
				if cell.isChanged == isChanged && cell.relieveMembers(cellCount) {
					hasPassMoved = true
				}
			}
		}
		if hasPassMoved {
			hasMoved, cellCount = true, cellCount-1
		} else {
			cellCount = a.findLoadBelow(cellCount) // The passes in between would examine the same members in the same state.
		}
	}
	return hasMoved
}

// findLoadBelow returns the highest element of any homeCellCounts that is below limit, or 0.
func (a *assigner) findLoadBelow(limit int) (highest int) {
	for _, c := range a.candidates {
		for _, cellCount := range c.homeCellCounts {
			if cellCount < limit {
				highest = max(highest, cellCount)
			}
		}
	}
	return highest
}

// From minTolerantCellCount cells on, a current member only yields to an acceptor that is in three fewer. The controller
// plans again after each wave, and a difference of two between such plans would cost a further wave.
const minTolerantCellCount = 5

// relieveMembers replaces the members inside the home that are in at least minCellCount
// cells, where a suitable acceptor has less load. It reports whether it replaced any.
func (c *cellState) relieveMembers(minCellCount int) bool {
	hasReplaced := false
	for i := len(c.members) - 1; i >= 0; i-- { // replaceMember moves only later elements
		member := c.members[i]
		if member.homeCellCounts[c.kind] < minCellCount || !c.isInHome(member) {
			continue
		}
		var best *candidate
		cellCountLimit := member.homeCellCounts[c.kind] - 1
		if cellCountLimit >= minTolerantCellCount && slices.Contains(c.currentMembers, member.id) {
			cellCountLimit--
		}
		for _, other := range member.podState.candidates {
			if other.homeCellCounts[c.kind] >= cellCountLimit {
				continue
			}
			if otherCost, isAllowed := c.computeCost(other, member); isAllowed {
				if currentCost, _ := c.computeCost(member, member); otherCost <= currentCost {
					best, cellCountLimit = other, other.homeCellCounts[c.kind]
				}
			}
		}
		if best != nil {
			c.replaceMember(member, best)
			hasReplaced = true
		}
	}
	return hasReplaced
}

func (c *cellState) addMember(member *candidate) {
	c.updateCounts(member, 1)
	c.members = append(c.members, member)
}

func (c *cellState) replaceMember(removed, added *candidate) {
	c.members = slices.DeleteFunc(c.members, func(member *candidate) bool { return member == removed })
	c.updateCounts(removed, -1)
	c.addMember(added)
	c.isChanged = true
}

// updateCounts adds delta to the counters of member, which is not in c.members.
func (c *cellState) updateCounts(member *candidate, delta int) {
	if c.isInHome(member) {
		member.homeCellCounts[c.kind] += delta
	} else {
		member.witnessCellCount += delta
	}
	for _, other := range c.members {
		member.sharedCellCounts[other] += delta
		other.sharedCellCounts[member] += delta
	}
}
