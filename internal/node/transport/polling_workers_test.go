package transport

import (
	"sync/atomic"
	"testing"
)

func TestPollingLoopsAreLimitedPerProcess(t *testing.T) {
	var loops [maxPollingLoopCount + 1]pollingWorkers
	for index := range loops {
		loops[index].startPolling(func() {})
		defer loops[index].stopPolling()
	}
	last := &loops[maxPollingLoopCount]
	if last.isPolling.Load() {
		t.Fatalf("more than %d loops poll", maxPollingLoopCount)
	}
	loops[0].stopPolling()
	last.startPolling(func() {})
	if !last.isPolling.Load() {
		t.Error("stopPolling did not free a slot")
	}
}

// Bug 581. No goroutine runs that would start the next one.
func TestInterruptedStartIsResumed(t *testing.T) {
	const goroutineCount = 3
	workers := pollingWorkers{unstarted: make(chan func(), goroutineCount)}
	var startedCount atomic.Int32
	for range goroutineCount {
		workers.unstarted <- func() { startedCount.Add(1) }
	}
	close(workers.unstarted)
	for range 2 {
		workers.resumeStart()
	}
	if workers.stopPolling(); startedCount.Load() != goroutineCount {
		t.Errorf("%d goroutines have started, expected %d", startedCount.Load(), goroutineCount)
	}
}
