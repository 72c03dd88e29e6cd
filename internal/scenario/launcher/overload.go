package launcher

import (
	"fmt"
	"runtime"
	"time"

	"github.com/jinhae-cloud/volease/internal/scenario/sharedstate"
)

const (
	overloadProbeInterval = 500 * time.Millisecond
	// The machine is overloaded once maxLateProbeCount consecutive probes wake more than
	// maxProbeDelay late. A single stall, such as a suspended VM, does not count.
	maxProbeDelay     = 500 * time.Millisecond
	maxLateProbeCount = 5
)

// detectOverload fails the run when the launcher no longer gets the CPU in time. Faults would
// then miss their recorded times, and nodes that the history calls healthy would not be running.
func (l *launcher) detectOverload() {
	for lateCount := 0; lateCount < maxLateProbeCount; {
		dueAt := sharedstate.ReadReferenceClock().Add(overloadProbeInterval)
		if l.sleepUntil(dueAt) != nil {
			return
		}
		if lateCount++; sharedstate.ReadReferenceClock().Sub(dueAt) <= maxProbeDelay {
			lateCount = 0
		}
	}
	l.fail(fmt.Errorf("%d processes overload this machine's %d cores: %d consecutive timers fired more than %v late; use a smaller scenario or --mode sim",
		l.processCount.Load(), runtime.NumCPU(), maxLateProbeCount, maxProbeDelay))
}
