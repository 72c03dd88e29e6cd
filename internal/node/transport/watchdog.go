package transport

import (
	"runtime"
	"sync/atomic"
	"time"
)

// watchdogInterval is the time between a watchdog's checks. A loop that has neither parked nor yielded for half
// of it is stalled.
const watchdogInterval = 250 * time.Millisecond

// isRescheduling limits the process to one call of rescheduleGoroutines per half of watchdogInterval.
var isRescheduling atomic.Bool

// watchdog ends a stall that the Go runtime causes. A dedicated mark worker of the garbage collector that
// has scanned a running goroutine's stack, or paid for its assist, puts it on its own processor's run queue.
// Unless another processor becomes idle, it stays there for the whole mark phase, which with a heap of a few
// GiB outlasts a first grant (journal/decisions/acquisition.md).
//
// A runtime timer costs as much as a tick, so the watchdog runs only from arm until it finds the loop parked.
type watchdog struct {
	// getRunTime returns how long ago the loop last woke or yielded, or 0 if it is parked.
	getRunTime func() time.Duration
	onStall    func()
	timer      *time.Timer
	// armCount counts the calls of arm that no check has followed by watchdogInterval. The timer is set
	// while it is positive.
	armCount atomic.Int64
}

func newWatchdog(getRunTime func() time.Duration, onStall func()) *watchdog {
	w := &watchdog{getRunTime: getRunTime, onStall: onStall}
	w.timer = time.AfterFunc(noTimeout, w.check)
	w.timer.Stop()
	return w
}

// arm makes sure that the loop is checked watchdogInterval from now, or up to one interval later. It reports whether it has
// started the timer.
func (w *watchdog) arm() bool {
	isFirst := w.armCount.Add(1) == 1
	if isFirst {
		w.timer.Reset(watchdogInterval)
	}
	return isFirst
}

func (w *watchdog) check() {
	runTime := w.getRunTime()
	if runTime > watchdogInterval/2 {
		w.onStall()
	}
	if w.armCount.Swap(0) > 1 || runTime > 0 {
		w.arm()
	}
}

// rescheduleGoroutines stops the world for a moment. A mark worker that restarts hands its run queue to
// the other processors.
func rescheduleGoroutines() {
	if isRescheduling.Swap(true) {
		return
	}
	runtime.ReadMemStats(new(runtime.MemStats))
	time.AfterFunc(watchdogInterval/2, func() { isRescheduling.Store(false) })
}
