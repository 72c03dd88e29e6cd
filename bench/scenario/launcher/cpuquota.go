package launcher

import (
	"time"

	"github.com/jinhae-cloud/volease/bench/history"
	"github.com/jinhae-cloud/volease/bench/scenario/sharedstate"
)

const (
	// quotaPeriod is how much unused quota a host can save up, as in Linux's CPU controller.
	quotaPeriod = 100 * time.Millisecond
	// quotaCheckInterval bounds how far a host can overrun its quota. It repays the excess.
	quotaCheckInterval = 5 * time.Millisecond
)

// cpuQuota is a token bucket of CPU time. The host's processes are stopped with SIGSTOP while
// its balance is negative, which limits them without the privileges that cgroups need.
type cpuQuota struct {
	cores     float64
	balance   time.Duration
	checkedAt history.Time
	// cpuTimes holds the last reading of each running process.
	cpuTimes map[*child]time.Duration
}

// limitCPU sets the limit of the host; 0 removes it.
func (h *host) limitCPU(cores float64) {
	h.quota = nil
	if cores > 0 {
		h.quota = &cpuQuota{cores: cores, checkedAt: sharedstate.ReadReferenceClock(), cpuTimes: map[*child]time.Duration{}}
		h.quota.balance = h.quota.getCapacity()
		h.quota.consumeCPUTime(h.children[:])
		h.enforceQuota(h.quota)
	}
	h.updateSuspension()
}

func (h *host) enforceQuota(quota *cpuQuota) {
	if h.quota != quota || h.launcher.ctx.Err() != nil {
		return
	}
	now := sharedstate.ReadReferenceClock()
	income := time.Duration(float64(now.Sub(quota.checkedAt)) * quota.cores)
	quota.balance = min(quota.getCapacity(), quota.balance+income-quota.consumeCPUTime(h.children[:]))
	quota.checkedAt = now
	h.updateSuspension()
	// The next check is when the balance can next change its sign; each process has one thread.
	delay := quota.balance / history.RoleCount
	if quota.balance < 0 {
		delay = time.Duration(float64(-quota.balance) / quota.cores)
	}
	time.AfterFunc(max(delay, quotaCheckInterval), func() { h.queue.addTask(func() { h.enforceQuota(quota) }) })
}

func (q *cpuQuota) getCapacity() time.Duration { return time.Duration(float64(quotaPeriod) * q.cores) }

// consumeCPUTime returns the CPU time that children have used since the last call.
func (q *cpuQuota) consumeCPUTime(children []*child) time.Duration {
	var used time.Duration
	current := make(map[*child]time.Duration, len(children))
	for _, running := range children {
		if running != nil {
			current[running] = readCPUTime(running.pid)
			used += current[running] - q.cpuTimes[running]
		}
	}
	q.cpuTimes = current
	return used
}
