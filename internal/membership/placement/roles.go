package placement

import (
	"cmp"
	"slices"
)

// A server sends a heartbeat to every member of its cells on each tick, so the cells use few acceptors: only the
// active ones of a pod are members, and only its gateways are in two-pod cells. In a large fleet, two-pod cells also
// share their members. journal/decisions/heartbeat-count.md has the measurements.
const (
	// minActiveCount is the fewest members of a pod with spares. Half as many would saturate in the takeover of a rack.
	minActiveCount = 2 * MaxCellSize
	// minPodSizeForSpares is the acceptor count from which spares save 40% of the heartbeats. In a smaller pod, that
	// would not make up for the members' bandwidth in a mass election.
	minPodSizeForSpares = 17
	// gatewaysPerCell is a pod's share of a two-pod cell.
	gatewaysPerCell = MaxCellSize / 2
	// maxUngroupedPodCount is the largest fleet in which a server uses the gateways of every other pod.
	maxUngroupedPodCount = 13
	// podsPerGroup bounds the servers that use the members of a shared cell to those of twice as many pods.
	podsPerGroup = 10
)

// removeSpares leaves only the active acceptors as candidates: half of a large pod's, but at least minActiveCount.
// Among equals it keeps those that are in the most cells.
func (a *assigner) removeSpares(pods map[string]*podState) {
	cellCounts := map[MemberID]int{}
	for _, cell := range a.m.Cells {
		for _, member := range cell.Members {
			cellCounts[member]++
		}
	}
	for _, pod := range pods {
		if len(pod.candidates) < minPodSizeForSpares {
			continue
		}
		activeCount := max(minActiveCount, (len(pod.candidates)+1)/2)
		pod.candidates = pod.selectSpread(activeCount, func(x, y *candidate) int { return cellCounts[y.id] - cellCounts[x.id] })
	}
	a.candidates = slices.DeleteFunc(a.candidates, func(c *candidate) bool { return !slices.Contains(c.podState.candidates, c) })
}

// selectGateways sets candidate.isGateway. It avoids the relay, which is the busiest acceptor already. The choice
// does not depend on the current cells, so it stays the same during a change.
func (p *podState) selectGateways(isGrouped bool) {
	gateways := p.candidates // A small pod has too few acceptors to add many heartbeats.
	if isGrouped {
		gateways = p.candidates[1:]
	} else if len(p.candidates) >= minActiveCount {
		gateways = p.selectSpread(gatewaysPerCell*p.maxCellsPerPair, func(x, y *candidate) int { return cmp.Compare(y.id, x.id) })
	}
	for _, gateway := range gateways {
		gateway.isGateway = true
	}
}

// isRelay reports whether c is the first active acceptor of its pod (R11).
func (c *candidate) isRelay() bool { return c == c.podState.candidates[0] }

// selectSpread returns up to count of the pod's candidates, in their order. It spreads them over racks and then hosts,
// so they satisfy every placement rule that all candidates could. compare breaks ties.
func (p *podState) selectSpread(count int, compare func(x, y *candidate) int) []*candidate {
	rackCounts, hostCounts := map[int]int{}, map[int]int{}
	remaining := slices.Clone(p.candidates)
	for range min(count, len(remaining)) {
		best := slices.MinFunc(remaining, func(x, y *candidate) int {
			return cmp.Or(rackCounts[x.rack]-rackCounts[y.rack], hostCounts[x.host]-hostCounts[y.host], compare(x, y))
		})
		rackCounts[best.rack]++
		hostCounts[best.host]++
		remaining = slices.DeleteFunc(remaining, func(c *candidate) bool { return c == best })
	}
	return slices.DeleteFunc(slices.Clone(p.candidates), func(c *candidate) bool { return slices.Contains(remaining, c) })
}

// podGroup is up to podsPerGroup pods of one zone.
type podGroup struct {
	zone  string
	index int
}

// assignPodGroups sets the group of each pod that has acceptors. It follows the order of mapPods, which only grows, so
// no pod ever changes its group.
func assignPodGroups(mapPods []Pod, states map[string]*podState) {
	podCounts, groups := map[string]int{}, map[podGroup]int{}
	for _, pod := range mapPods {
		zone := GetPod(pod.Name)
		group := podGroup{zone, podCounts[zone] / podsPerGroup}
		podCounts[zone]++
		groups[group] = cmp.Or(groups[group], len(groups)+1)
		if pod.ServedBy == pod.Name {
			states[pod.Name].group = groups[group]
		}
	}
}

// sharingKey is equal for the two-pod cells that share their members. It includes the cell's offset in its home, so
// that more cells per home spread the volumes over more acceptors.
type sharingKey struct {
	lowerGroup, higherGroup int
	cellOffset              CellID
}

func makeSharingKey(homePods [2]*podState, cellOffset CellID) sharingKey {
	first, second := homePods[0].group, homePods[1].group
	return sharingKey{min(first, second), max(first, second), cellOffset}
}
