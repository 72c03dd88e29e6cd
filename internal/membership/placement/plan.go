package placement

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// maxDefaultCellsPerPodPair bounds the default cell count of a two-pod home. Each such cell
// adds to the acceptors at which a server of either pod renews.
const maxDefaultCellsPerPodPair = 4

// BuildMap returns version 1 of a cluster's map, and the placement rules that topology
// does not allow to satisfy.
func BuildMap(topology Topology, clusterID ClusterID) (*Map, []Warning, error) {
	if err := topology.Validate(); err != nil {
		return nil, nil, err
	}
	m := &Map{ClusterID: clusterID, Version: 1, Timing: topology.Timing.ApplyDefaults()}
	if err := m.applyTopology(topology); err != nil {
		return nil, nil, err
	}
	for i := range m.Cells {
		m.Cells[i].Epoch = m.Version
	}
	if err := m.seal(); err != nil {
		return nil, nil, err
	}
	return m, m.ListWarnings(), nil
}

// PlanMap returns the state that a cluster with the map current should reach for topology:
// the topology's acceptors, the target members of every cell, and new homes for new pods.
// A member stays unless it has left the topology, breaks a placement rule that can be
// satisfied, or is in clearly more cells than an equally suitable acceptor of its pod.
// Planning again on the result changes no cell. A joint cell is planned from its NextMembers.
//
// The result is a goal, not a version to publish: cells reach it through joint configurations (M5).
func PlanMap(current *Map, topology Topology) (*Map, []Warning, error) {
	timing := &topology.Timing
	if timing.LeaseDuration == 0 || timing.LeaseDuration == current.Timing.LeaseDuration {
		timing.LeaseDuration = current.Timing.LeaseDuration
		timing.RenewInterval = cmp.Or(timing.RenewInterval, current.Timing.RenewInterval)
	}
	timing.MaxLeaseDuration = cmp.Or(timing.MaxLeaseDuration, current.Timing.MaxLeaseDuration)
	if err := topology.Validate(); err != nil {
		return nil, nil, err
	}
	if err := checkAddressFamilies(current, topology); err != nil {
		return nil, nil, err
	}
	target, err := current.planTopology(topology)
	if err != nil {
		return nil, nil, err
	}
	if err := checkDisplacedMembers(current, target); err != nil {
		return nil, nil, err
	}
	return target, target.ListWarnings(), nil
}

func (m *Map) planTopology(topology Topology) (*Map, error) {
	var applyErr error
	target, err := m.DeriveNext(func(next *Map) {
		for index := range next.Cells {
			cell := &next.Cells[index]
			if cell.IsJoint() {
				cell.Members = cell.NextMembers
			}
			cell.NextMembers, cell.PlannedMembers = nil, nil
		}
		next.Timing = topology.Timing.ApplyDefaults()
		applyErr = next.applyTopology(topology)
	})
	return target, cmp.Or(applyErr, err)
}

// checkAddressFamilies refuses an IP version that current does not use, because a running client has bound its
// sockets for the addresses of the map that it started with.
func checkAddressFamilies(current *Map, topology Topology) error {
	isUsed := map[int]bool{}
	for _, acceptor := range current.Acceptors {
		isUsed[acceptor.Address.Addr().BitLen()] = true
	}
	for _, acceptor := range topology.Acceptors {
		if !isUsed[acceptor.Address.Addr().BitLen()] {
			return fmt.Errorf("acceptor %q has the address %v, but no acceptor of map version %d has that IP version, so running servers could not reach it",
				acceptor.Name, acceptor.Address, current.Version)
		}
	}
	return nil
}

// applyTopology edits the unsealed map m to fit the valid topology.
func (m *Map) applyTopology(topology Topology) error {
	m.Acceptors = topology.listAcceptors()
	acceptorCounts := map[string]int{}
	for _, acceptor := range m.Acceptors {
		acceptorCounts[GetPod(acceptor.Location)]++
	}
	m.updatePods(acceptorCounts, topology.ServedBy)
	if len(m.Pods) > MaxPodCount {
		return fmt.Errorf("the map would have %d pods, retired ones included; the limit is %d", len(m.Pods), MaxPodCount)
	}
	if err := m.addHomes(acceptorCounts, topology); err != nil {
		return err
	}
	newAssigner(m, cmp.Or(topology.CellSize, selectCellSize(m.Acceptors))).assignMembers()
	for transit, target := range m.Forwarding.TransitTargets {
		m.Cells[transit].Members = m.Cells[target].Members
	}
	return nil
}

// updatePods adds the new pods and points every pod without acceptors at one that has some.
func (m *Map) updatePods(acceptorCounts map[string]int, servedBy map[string]string) {
	activePods := slices.Sorted(maps.Keys(acceptorCounts))
	for _, name := range slices.Concat(activePods, slices.Sorted(maps.Keys(servedBy))) {
		if !slices.ContainsFunc(m.Pods, func(pod Pod) bool { return pod.Name == name }) {
			m.Pods = append(m.Pods, Pod{Name: name})
		}
	}
	servedCounts := map[string]int{}
	for i := range m.Pods {
		pod := &m.Pods[i]
		if acceptorCounts[pod.Name] > 0 {
			pod.ServedBy = pod.Name
		} else {
			pod.ServedBy = cmp.Or(servedBy[pod.Name], pod.ServedBy)
		}
		servedCounts[pod.ServedBy]++
	}
	for i := range m.Pods {
		pod := &m.Pods[i]
		if acceptorCounts[pod.ServedBy] > 0 {
			continue
		}
		// Prefer the same zone, then the fewest served pods per acceptor.
		zone := GetPod(pod.Name)
		pod.ServedBy = slices.MinFunc(activePods, func(a, b string) int {
			return cmp.Or(
				countIf(GetPod(a) != zone)-countIf(GetPod(b) != zone),
				(servedCounts[a]+1)*acceptorCounts[b]-(servedCounts[b]+1)*acceptorCounts[a])
		})
		servedCounts[pod.ServedBy]++
	}
}

// addHomes appends a home with empty cells for every pod, and every pair of pods, that has
// acceptors and no home yet.
func (m *Map) addHomes(acceptorCounts map[string]int, topology Topology) error {
	exists := map[[2]string]bool{}
	for _, home := range m.Homes {
		exists[makeHomeKey(home.Pods[0], home.Pods[len(home.Pods)-1])] = true
	}
	totalCellCount := len(m.Cells)
	addHome := func(cellCount int, pods ...string) {
		if !exists[makeHomeKey(pods[0], pods[len(pods)-1])] {
			m.Homes = append(m.Homes, Home{Pods: pods, FirstCell: CellID(totalCellCount), CellCount: cellCount})
			totalCellCount += cellCount
		}
	}
	pods := slices.Sorted(maps.Keys(acceptorCounts))
	for _, pod := range pods {
		addHome(cmp.Or(topology.CellsPerPod, min(acceptorCounts[pod], MaxCellsPerHome)), pod)
	}
	for i, first := range pods {
		for _, second := range pods[i+1:] {
			// Two-pod cells use about half of a pod's acceptors, or one cell per pair.
			cellCount := min(acceptorCounts[first], acceptorCounts[second]) / (4 * (len(pods) - 1))
			addHome(cmp.Or(topology.CellsPerPodPair, min(max(cellCount, 1), maxDefaultCellsPerPodPair)), first, second)
		}
	}
	if totalCellCount > MaxCellCount {
		return fmt.Errorf("the map would have %d cells, the limit is %d; lower cells_per_pod or cells_per_pod_pair", totalCellCount, MaxCellCount)
	}
	m.Cells = append(m.Cells, make([]Cell, totalCellCount-len(m.Cells))...)
	return nil
}

// selectCellSize returns 5, unless there are too few acceptors or only a cell of 3 can
// avoid a majority in one rack.
func selectCellSize(acceptors []Acceptor) int {
	rackSizes := map[string]int{}
	for _, acceptor := range acceptors {
		rackSizes[acceptor.Location]++
	}
	usableCount := 0
	for _, size := range rackSizes {
		usableCount += min(size, MaxCellSize/2)
	}
	if len(acceptors) < MaxCellSize || (usableCount < MaxCellSize && len(rackSizes) >= smallCellSize) {
		return smallCellSize
	}
	return MaxCellSize
}

// countIf returns 1 if condition is true, and otherwise 0.
func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
