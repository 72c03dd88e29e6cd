package launcher

import (
	"math"

	"github.com/jinhae-cloud/volease/internal/history"
)

const (
	hostsPerNicenessStep = 16
	maxNiceness          = 19
	// weightRatioPerStep is the ratio of the CPU shares of two adjacent niceness values; see sched(7).
	weightRatioPerStep = 1.25
)

// computeNicenessSteps returns how far below the launcher each role runs. With equal shares, an acceptor
// on a saturated machine would get no more CPU time than each of the hundreds of servers that wait for
// it, and neither would a process that stands for hundreds of VMs. The VM processes together get at most
// about the share of all servers, so that a lookup surge does not starve those.
func computeNicenessSteps(serverCount, vmProcessCount int) (steps [history.RoleCount]int) {
	steps[history.RoleServer] = min(maxNiceness, (serverCount+vmProcessCount)/hostsPerNicenessStep)
	weightRatio := max(1, float64(serverCount)/float64(max(1, vmProcessCount)))
	steps[history.RoleVM] = max(0, steps[history.RoleServer]-int(math.Log(weightRatio)/math.Log(weightRatioPerStep)))
	return steps
}
