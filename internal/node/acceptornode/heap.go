package acceptornode

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// Under churn, the runtime's default of 100 would double the resident memory.
	minGCPercent, maxGCPercent = 2, 30
	// minGarbageBytes amortizes the fixed cost of a collection.
	minGarbageBytes = 4 << 20
)

// LimitGarbage configures the garbage collector of a process that runs only an acceptor, unless GOGC is set.
func LimitGarbage() {
	if os.Getenv("GOGC") == "" {
		updateGCPercent(0)
	}
}

// updateGCPercent calls itself after each collection.
func updateGCPercent(currentPercent int) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}}
	metrics.Read(samples)
	percent := computeGCPercent(samples[0].Value.Uint64(), samples[1].Value.Uint64())
	if percent != currentPercent {
		debug.SetGCPercent(percent)
	}
	runtime.AddCleanup(new(*byte), updateGCPercent, percent)
}

// computeGCPercent permits as much garbage as a collection scans. Records and waiters hold no pointers, so they
// add nothing to its cost.
func computeGCPercent(liveBytes, scannedBytes uint64) int {
	percent := 100 * max(scannedBytes, minGarbageBytes) / max(liveBytes, 1)
	return int(min(max(percent, minGCPercent), maxGCPercent))
}
