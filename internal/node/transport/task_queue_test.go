package transport

import (
	"errors"
	"testing"

	"github.com/jinhae-cloud/volease/internal/node/clock"
)

func TestTaskQueueRefusesTasksBeyondItsLimit(t *testing.T) {
	var queue taskQueue
	queue.pendingCount.Store(MaxPendingTasks - 1)
	task := func(clock.Instant) {}
	if err := queue.push(task); err != nil {
		t.Fatalf("push at the limit: %v", err)
	}
	if err := queue.push(task); !errors.Is(err, ErrQueueFull) {
		t.Fatalf("push beyond the limit: %v, expected ErrQueueFull", err)
	}
	queue.runTasks(clock.NewAcceptorClock(), 1)
	if err := queue.push(task); err != nil {
		t.Fatalf("push after a task ran: %v", err)
	}
}

func TestSlowTasksRunInSeparateIterations(t *testing.T) {
	var queue taskQueue
	var source manualClock
	runCount := 0
	for range 4 {
		if err := queue.push(func(clock.Instant) { runCount++; source.Add(int64(maxTaskTimePerIteration / 2)) }); err != nil {
			t.Fatal(err)
		}
	}
	for _, expected := range []int{2, 4} {
		if queue.runTasks(&source, maxTasksPerIteration); runCount != expected {
			t.Fatalf("%d tasks have run, expected %d", runCount, expected)
		}
	}
}
