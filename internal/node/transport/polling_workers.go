package transport

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// pollingInterval is about one time slice, and no divisor of it: the tick's phase then drifts, so no timer
	// of the application always expires after it and takes its position in the run queue.
	pollingInterval = 17 * time.Millisecond
	// tickReceiverCount leaves goroutines for the next ticks while others have lost that position.
	tickReceiverCount = 64
	// pollingWorkerCount is smaller, because a worker needs a thread and rarely loses its position.
	pollingWorkerCount = 3
	// pollsPerSaturationCheck takes about one second.
	pollsPerSaturationCheck = 64
	// maxPollingLoopCount applies to the process. The workers of thousands of loops would themselves keep the
	// scheduler saturated.
	maxPollingLoopCount = 16
)

// pollingSlots is a semaphore with an element for each loop that polls.
var pollingSlots = make(chan struct{}, maxPollingLoopCount)

// pollingWorkers run a loop's iterations from a runtime ticker while the scheduler is saturated
// (journal/decisions/saturated-scheduler.md). The zero value is stopped. Calls of startPolling, resumeStart and
// stopPolling must not be concurrent.
type pollingWorkers struct {
	isPolling atomic.Bool
	cancel    context.CancelFunc
	running   sync.WaitGroup
	// unstarted has the functions of the goroutines that have yet to start.
	unstarted chan func()
}

func (w *pollingWorkers) canStart() bool {
	return !w.isPolling.Load() && len(pollingSlots) < maxPollingLoopCount
}

// startPolling has poll called at each tick until the scheduler is no longer saturated. It does nothing while
// maxPollingLoopCount loops poll.
func (w *pollingWorkers) startPolling(poll func()) {
	if w.isPolling.Load() {
		return
	}
	select {
	case pollingSlots <- struct{}{}:
	default:
		return
	}
	w.isPolling.Store(true)
	ctx, cancel := context.WithCancel(context.Background())
	endPolling := sync.OnceFunc(func() {
		cancel()
		<-pollingSlots
		w.isPolling.Store(false)
	})
	w.cancel = endPolling
	ticks := time.Tick(pollingInterval)
	wakeUps := make(chan struct{})
	var pollCount atomic.Int64
	runWorker := func() {
		// A locked goroutine wakes with a time slice of its own. Any other inherits an expired one, and
		// could be preempted while it excludes the other workers.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		receiveEach(ctx, wakeUps, func() {
			poll()
			if pollCount.Add(1)%pollsPerSaturationCheck == 0 && !isSchedulerSaturated() {
				endPolling()
			}
		})
	}
	forwardTicks := func() {
		receiveEach(ctx, ticks, func() {
			select {
			case wakeUps <- struct{}{}:
			default:
			}
		})
	}
	w.unstarted = make(chan func(), pollingWorkerCount+tickReceiverCount)
	for _, run := range slices.Concat(slices.Repeat([]func(){runWorker}, pollingWorkerCount), slices.Repeat([]func(){forwardTicks}, tickReceiverCount)) {
		w.unstarted <- run
	}
	close(w.unstarted)
	w.resumeStart()
}

// resumeStart starts the remaining goroutines. The one that should have done so may be waiting in the run queue.
func (w *pollingWorkers) resumeStart() {
	w.startGoroutines(w.unstarted)
}

// receiveEach calls handle for each element of values until ctx ends.
func receiveEach[Value any](ctx context.Context, values <-chan Value, handle func()) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-values:
			handle()
		}
	}
}

// startGoroutines lets each goroutine start the next, because only the newest bypasses the run queue.
func (w *pollingWorkers) startGoroutines(functions <-chan func()) {
	if len(functions) == 0 {
		return
	}
	w.running.Go(func() {
		if run, isLeft := <-functions; isLeft {
			w.startGoroutines(functions)
			run()
		}
	})
}

// stopPolling returns when all workers have exited.
func (w *pollingWorkers) stopPolling() {
	if w.cancel != nil {
		w.cancel()
	}
	w.running.Wait()
}
