package launcher

import (
	"fmt"
	"os"
	"runtime"
	"time"

	"github.com/jinhae-cloud/volease/bench/scenario/sharedstate"
)

const (
	overloadProbeInterval = time.Second
	// The machine is overloaded once more than maxRunnablePerCore threads per core, and more
	// than minOverloadRunnable in all, have been waiting for maxOverloadDuration.
	maxRunnablePerCore  = 64
	minOverloadRunnable = 1000
	maxOverloadDuration = 15 * time.Second

	// The warm-up sends unpacedReplicaCount replicas at once. The others follow at the first
	// rate up to busyRunnablePerCore, and at the second above it.
	unpacedReplicaCount       = 20_000
	busyRunnablePerCore       = 6
	idleReplicasPerCoreSecond = 3000
	busyReplicasPerCoreSecond = 600
)

// countRunnableThreads returns the number of threads on the machine that use or wait for a
// CPU, or 0 if the kernel does not tell.
func countRunnableThreads() int {
	content, err := os.ReadFile("/proc/loadavg")
	if err != nil {
		return 0
	}
	var average float64
	var count int
	if _, err := fmt.Sscanf(string(content), "%f %f %f %d/", &average, &average, &average, &count); err != nil {
		return 0
	}
	return count
}

// detectOverload fails the run when the nodes no longer get a CPU within a fraction of a second.
// The history would call them healthy, so it could not be judged.
func (l *launcher) detectOverload() {
	limit := max(minOverloadRunnable, maxRunnablePerCore*runtime.NumCPU())
	healthyAt := time.Now()
	for l.sleepUntil(sharedstate.ReadReferenceClock().Add(overloadProbeInterval)) == nil {
		// The count includes other work on the machine, which a small fleet is shielded from.
		count := countRunnableThreads()
		if count <= limit || int(l.processCount.Load()) <= limit {
			healthyAt = time.Now()
		} else if time.Since(healthyAt) > maxOverloadDuration {
			l.fail(fmt.Errorf("the machine has been overloaded for %v: %d threads are runnable on %d cores; use an idle machine, a smaller scenario or --mode sim",
				maxOverloadDuration, count, runtime.NumCPU()))
		}
	}
}

// computeWarmUpDelay returns the pause after replicaCount replicas, of sentCount so far.
func computeWarmUpDelay(replicaCount, sentCount int) time.Duration {
	if sentCount <= unpacedReplicaCount {
		return 0
	}
	rate := idleReplicasPerCoreSecond
	if countRunnableThreads() > busyRunnablePerCore*runtime.NumCPU() {
		rate = busyReplicasPerCoreSecond
	}
	return time.Duration(replicaCount) * time.Second / time.Duration(rate*runtime.GOMAXPROCS(0))
}
