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
