package placement

import (
	"math"
	"slices"
)

// A server renews in a two-pod cell at the members in its own pod and at the witness, so its
// packet count follows the number of witnesses of its pod. Pods therefore form groups, and
// the cells between two groups share a witness. With g pods per group, a pod has podCount/g
// witnesses and a witness serves 2g pods; g = sqrt(podCount/2) makes the two equal.

// assignPodGroups sets the group of each pod that has acceptors. It follows the order of
// mapPods, which only grows.
func assignPodGroups(mapPods []Pod, states map[string]*podState) {
	activePods := slices.DeleteFunc(slices.Clone(mapPods), func(pod Pod) bool { return pod.ServedBy != pod.Name })
	groupSize := max(1, int(math.Sqrt(float64(len(activePods))/2)))
	for position, pod := range activePods {
		states[pod.Name].group = position / groupSize
	}
}

// witnessSet counts, per witness, the cells with one witnessKey that it is in.
type witnessSet map[*candidate]int

// witnessKey includes the cell's offset in its home, so that more cells per home spread
// the home's volumes over more witnesses.
type witnessKey struct {
	lowerGroup, higherGroup int
	cellOffset              CellID
}

type witnessSets map[witnessKey]witnessSet

func (s witnessSets) findSet(homePods [2]*podState, cellOffset CellID) witnessSet {
	first, second := homePods[0].group, homePods[1].group
	key := witnessKey{min(first, second), max(first, second), cellOffset}
	if s[key] == nil {
		s[key] = witnessSet{}
	}
	return s[key]
}

// computeWitnessPenalty ranks an acceptor outside the cell's home: first one that is already
// in c.witnesses, then one whose pod lets it serve all cells of that set, then by load.
func (c *cellState) computeWitnessPenalty(added *candidate) int {
	const penaltyInsideGroups = 2 * MaxCellCount
	if c.witnesses[added] > 0 {
		return 0
	}
	// The first acceptor of a pod is also its relay (R11).
	isRelay := added == added.podState.candidates[0]
	load := added.homeCellCounts[twoPodHome] + 2*(added.witnessCellCount+countIf(isRelay))
	isInsideGroups := added.podState.group == c.pods[0].group || added.podState.group == c.pods[1].group
	return (1 + load + countIf(isInsideGroups)*penaltyInsideGroups) * penaltyPerCell
}
