package transport

import "testing"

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
