package lookupload

import (
	"math"
	"math/rand/v2"

	"github.com/jinhae-cloud/volease/bench/scenario"
)

// MissingIDCount is the number of distinct IDs that do not exist. Source.PopVolume names
// them -1 to -MissingIDCount.
const MissingIDCount = 1024

// deleted is the successor of a volume that has been deleted and not recreated.
const deleted int32 = -1

// Catalog holds the volumes that the VMs of one pod look up. Sources may read it
// concurrently, but not concurrently with AddVolume or DeleteVolume.
type Catalog struct {
	lookups    scenario.Lookups
	podVolumes []int32 // most popular first
	successors map[int32]int32
}

// ListPodVolumes returns, for each pod, the initial volumes that are not hot and have their
// first primary there. A pod without such volumes shares the list of another pod.
func ListPodVolumes(fleet *scenario.Fleet) [][]int32 {
	lists := make([][]int32, len(fleet.Pods))
	var fallback []int32
	for index := min(fleet.Scenario.Lookups.Hot.Count, len(fleet.Volumes)); index < len(fleet.Volumes); index++ {
		pod := fleet.Hosts[fleet.Volumes[index].Candidates[0]].Pod
		lists[pod] = append(lists[pod], int32(index))
		fallback = lists[pod]
	}
	for pod := range lists {
		if len(lists[pod]) == 0 {
			lists[pod] = fallback[:len(fallback):len(fallback)]
		}
	}
	return lists
}

// NewCatalog returns a catalog that owns podVolumes, an element of ListPodVolumes.
func NewCatalog(lookups scenario.Lookups, podVolumes []int32) *Catalog {
	return &Catalog{lookups: lookups, podVolumes: podVolumes, successors: map[int32]int32{}}
}

// AddVolume records a created volume. If replaces is not negative, volume takes over the
// popularity of that one. Otherwise it becomes the least popular volume of the pod, if isInPod
// says that its first primary is there.
func (c *Catalog) AddVolume(volume, replaces int32, isInPod bool) {
	if replaces >= 0 {
		c.successors[replaces] = volume
	} else if isInPod {
		c.podVolumes = append(c.podVolumes, volume)
	}
}

// DeleteVolume stops the lookups of volume.
func (c *Catalog) DeleteVolume(volume int32) { c.successors[volume] = deleted }

// drawVolume draws from surgeVolumes, or from the ordinary distribution if that is nil. It
// returns false if the drawn volume is deleted.
func (c *Catalog) drawVolume(surgeVolumes []int32, random *rand.Rand) (int32, bool) {
	var volume int32
	switch draw := random.Float64(); {
	case len(surgeVolumes) > 0:
		volume = surgeVolumes[random.IntN(len(surgeVolumes))]
	case draw < c.lookups.MissingShare:
		return -1 - random.Int32N(MissingIDCount), true
	case c.lookups.Hot.Count > 0 && (draw < c.lookups.MissingShare+c.lookups.Hot.Share || len(c.podVolumes) == 0):
		volume = int32(random.IntN(c.lookups.Hot.Count))
	case len(c.podVolumes) > 0:
		volume = c.podVolumes[drawZipfRank(len(c.podVolumes), c.lookups.ZipfExponent, random)]
	default:
		return 0, false
	}
	for {
		successor, hasSuccessor := c.successors[volume]
		if !hasSuccessor || successor == deleted {
			return volume, !hasSuccessor
		}
		volume = successor
	}
}

// drawZipfRank inverts the continuous density x^-exponent on [1, count+1). Unlike rand.Zipf,
// this accepts exponents of 1 and below.
func drawZipfRank(count int, exponent float64, random *rand.Rand) int {
	limit, draw := float64(count+1), random.Float64()
	var position float64
	if power := 1 - exponent; math.Abs(power) < 1e-9 {
		position = math.Exp(draw * math.Log(limit))
	} else {
		position = math.Pow(1+draw*(math.Pow(limit, power)-1), 1/power)
	}
	return min(max(int(position)-1, 0), count-1)
}
