package main

import (
	"os"
	"runtime/debug"

	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/bench/scenario"
)

// heapBytesPerReplica is an upper estimate, garbage included.
const heapBytesPerReplica = 5 << 10

// configureHeap prepares the Go heap for the simulation of a fleet with the given volumes.
func configureHeap(volumes scenario.Volumes) {
	replicaCount := volumes.Count * volumes.CandidateCount
	requestHugePages(replicaCount * heapBytesPerReplica)
	// The default garbage collection target would double a heap of many gigabytes.
	switch {
	case os.Getenv("GOGC") != "":
	case replicaCount > 10_000_000:
		debug.SetGCPercent(15)
	case replicaCount > 1_000_000:
		debug.SetGCPercent(40)
	}
}

// requestHugePages asks for transparent huge pages for the next byteCount bytes of the heap, because
// a simulation visits its nodes in random order and so misses the TLB. The runtime has no such option,
// but it reuses the address range of a freed object. The object is never touched and takes no memory.
func requestHugePages(byteCount int) {
	var system unix.Sysinfo_t
	if unix.Sysinfo(&system) != nil {
		return
	}
	// Without overcommit, Linux refuses to map more than about half of the memory.
	byteCount = min(byteCount, int(system.Totalram)/3*int(system.Unit))
	_ = unix.Madvise(make([]byte, byteCount), unix.MADV_HUGEPAGE) // Without huge pages the run is only slower.
	debug.FreeOSMemory()
}
