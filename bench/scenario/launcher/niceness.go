package launcher

import (
	"math"

	"github.com/jinhae-cloud/volease/bench/history"
)

const (
	hostsPerNicenessStep = 16
	minCPUsPerVMProcess  = 4
	maxNiceness          = 19
	// weightRatioPerStep is the ratio of the CPU shares of two adjacent niceness values; see sched(7).
	weightRatioPerStep = 1.25
)

// computeNicenessSteps returns how far below the launcher each role runs. With equal shares, an acceptor
// on a saturated machine would get no more CPU time than each of the hundreds of servers that wait for
// it, and neither would a process that stands for hundreds of VMs. The VM processes together get up to
// the weight of all servers, but only if they are too few to starve those of CPUs.
func computeNicenessSteps(serverCount, vmProcessCount, cpuCount int) (steps [history.RoleCount]int) {
	steps[history.RoleServer] = min(maxNiceness, (serverCount+vmProcessCount)/hostsPerNicenessStep)
	weightRatio := 1.0
	if vmProcessCount*minCPUsPerVMProcess <= cpuCount {
		weightRatio = max(1, float64(serverCount)/float64(max(1, vmProcessCount)))
	}
	steps[history.RoleVM] = max(0, steps[history.RoleServer]-int(math.Log(weightRatio)/math.Log(weightRatioPerStep)))
	return steps
}
