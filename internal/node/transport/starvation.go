package transport

import (
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"github.com/jinhae-cloud/volease/internal/node/clock"
)

const (
	// maxWakeDelay is the delay of an iteration above which the loop may be starved.
	maxWakeDelay = 50 * time.Millisecond
	// checkDelay is the time from a due iteration to the first check that it has run. The runtime's monitor thread
	// wakes at that time even if the check has been canceled. Somewhat more than a beacon period lets it wake after the
	// next beacon's reply, so that it finds the loop idle and sleeps for two periods instead of one.
	checkDelay = 120 * time.Millisecond
	// checkInterval is the time between redundant checks.
	checkInterval = 40 * time.Millisecond
	// activityDuration is how long checks continue after a task or a grant. It exceeds a lookup and a first grant.
	activityDuration = 3 * time.Second
	// maxUncheckedDelay bounds the delay of a loop that has no check: one round of a run queue with 200
	// CPU-bound goroutines per processor.
	maxUncheckedDelay = 4 * time.Second
)

// starvationDetector notices that the loop goroutine waits in a run queue. The runtime puts a goroutine that the
// network poller wakes behind all runnable ones, but runs one that a runtime timer wakes next.
//
// Runtime timers make an idle process wake more threads, so they are set only while a long delay would do harm.
// Otherwise the loop notices the delay when it has ended.
type starvationDetector struct {
	// dueAt is when the next iteration should begin. All instants are readings of the poller's system clock.
	dueAt atomic.Int64
	// isAlwaysEnabled keeps the timers set without activity.
	isAlwaysEnabled atomic.Bool
	check           func()

	// poller.mutex guards these fields.
	// timers are redundant, because of two that expire together, only the later one's goroutine runs next.
	timers      [3]*time.Timer
	checkAt     clock.Instant
	hasActivity bool
	activeAt    clock.Instant
}

func newStarvationDetector(check func()) *starvationDetector {
	countRunnableGoroutines() // The first call is slow, because the runtime builds its table of metrics.
	d := &starvationDetector{check: check, checkAt: clock.Never}
	d.dueAt.Store(int64(clock.Never))
	for index := range d.timers {
		d.timers[index] = time.AfterFunc(noTimeout, check)
	}
	d.stopTimers()
	return d
}

// isOverdue reports whether an iteration is more than maxWakeDelay late. Any goroutine may call it.
func (d *starvationDetector) isOverdue(now clock.Instant) bool {
	return now.Sub(clock.Instant(d.dueAt.Load())) > maxWakeDelay
}

// expectIteration records that the next iteration is due after timeout.
func (d *starvationDetector) expectIteration(now clock.Instant, timeout time.Duration) {
	dueAt := clock.Never
	if timeout < noTimeout/2 {
		dueAt = now.Add(timeout)
	}
	d.dueAt.Store(int64(dueAt))
	if d.hasActivity {
		d.hasActivity = false
		d.activeAt = now
	}
	d.scheduleCheck(now)
}

func (d *starvationDetector) scheduleCheck(now clock.Instant) {
	dueAt := max(now, clock.Instant(d.dueAt.Load()))
	checkAt := clock.Never
	if dueAt != clock.Never && (d.isAlwaysEnabled.Load() || dueAt.Sub(d.activeAt) < activityDuration) {
		checkAt = dueAt.Add(checkDelay)
	}
	if checkAt.Sub(d.checkAt).Abs() < maxWakeDelay {
		return
	}
	// Each of a series of calls would move the timers back and forth.
	if checkAt > d.checkAt && d.checkAt > now && now.Sub(d.activeAt) < maxWakeDelay {
		return
	}
	d.checkAt = checkAt
	// The runtime would wake a thread at the old expiry of a timer that Reset has postponed.
	d.stopTimers()
	if checkAt == clock.Never {
		return
	}
	for index := range d.timers {
		d.timers[index] = time.AfterFunc(checkAt.Sub(now)+time.Duration(index)*checkInterval, d.check)
	}
}

func (d *starvationDetector) stopTimers() {
	for _, timer := range d.timers {
		timer.Stop()
	}
}

// isSchedulerSaturated reports whether the run queues are long enough to explain a delay of maxWakeDelay. A
// process that the kernel has delayed has only the few goroutines whose timers expired meanwhile.
func isSchedulerSaturated() bool {
	threshold := 4*runtime.GOMAXPROCS(0) + 8
	return runtime.NumGoroutine() >= threshold && countRunnableGoroutines() >= uint64(threshold)
}

// countRunnableGoroutines holds a lock of the runtime, so a check that is preempted here blocks the redundant ones.
func countRunnableGoroutines() uint64 {
	samples := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}
