package transport

import (
	"errors"
	"sync/atomic"

	"github.com/jinhae-cloud/volease/internal/node/clock"
)

// MaxPendingTasks is the largest number of submitted tasks of one class that have not run.
const MaxPendingTasks = 1 << 21

var (
	// ErrClosed is returned by the methods of a Loop after Close.
	ErrClosed = errors.New("transport: the event loop is closed")
	// ErrQueueFull is returned by Submit when a class has MaxPendingTasks pending tasks.
	ErrQueueFull = errors.New("transport: the task queue of the event loop is full")
)

type taskNode struct {
	task func(now clock.Instant)
	next *taskNode
}

// closedMarker is the top of the stack of a closed taskQueue.
var closedMarker = new(taskNode)

// taskQueue is a lock-free FIFO queue with many producers and one consumer. Producers push
// on a stack, which the consumer detaches whole and reverses.
type taskQueue struct {
	stack        atomic.Pointer[taskNode]
	pendingCount atomic.Int64
	// detached holds tasks in submission order. Only the consumer uses it.
	detached *taskNode
}

func (q *taskQueue) push(task func(now clock.Instant)) error {
	if q.pendingCount.Add(1) > MaxPendingTasks {
		q.pendingCount.Add(-1)
		return ErrQueueFull
	}
	node := &taskNode{task: task}
	for {
		node.next = q.stack.Load()
		if node.next == closedMarker {
			q.pendingCount.Add(-1)
			return ErrClosed
		}
		if q.stack.CompareAndSwap(node.next, node) {
			return nil
		}
	}
}

func (q *taskQueue) isEmpty() bool { return q.detached == nil && q.stack.Load() == nil }

// runTasks runs at most limit tasks, and starts none after maxTaskTimePerIteration. It reads source after it has detached them, so that
// a task never sees an instant from before its submission.
func (q *taskQueue) runTasks(source clock.Clock, limit int) {
	if q.detached == nil {
		q.detached = reverseTasks(q.stack.Swap(nil))
	}
	now := source.Now()
	for count := 0; count < limit && q.detached != nil; count++ {
		q.runDetached(now, 1)
		if q.detached != nil && source.Now().Sub(now) >= maxTaskTimePerIteration {
			return
		}
	}
}

// close refuses further tasks and returns the stack of those that were not yet detached.
func (q *taskQueue) close() *taskNode { return q.stack.Swap(closedMarker) }

// closeAndDrain refuses further tasks and runs all accepted ones.
func (q *taskQueue) closeAndDrain(source clock.Clock) {
	remaining := q.close()
	q.runDetached(source.Now(), MaxPendingTasks)
	q.detached = reverseTasks(remaining)
	q.runDetached(source.Now(), MaxPendingTasks)
}

func (q *taskQueue) runDetached(now clock.Instant, limit int) {
	count := 0
	for ; count < limit && q.detached != nil; count++ {
		node := q.detached
		q.detached = node.next
		node.task(now)
	}
	q.pendingCount.Add(int64(-count))
}

func reverseTasks(stack *taskNode) *taskNode {
	var reversed *taskNode
	for stack != nil {
		stack.next, reversed, stack = reversed, stack, stack.next
	}
	return reversed
}
