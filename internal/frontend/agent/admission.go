package agent

import (
	"io"
	"runtime"
	"time"
)

// admissionsPerRound is the number of calls that an admissionQueue admits per round of the scheduler's run queue.
const admissionsPerRound = 16

// admissionQueue keeps a flood of calls out of the run queue, in which it would delay the event loop and every Heartbeat.
// A call takes a slot, and passes through the run queue once. The longer that is, the fewer calls proceed, and the others
// wait parked, in order. No slot is held during I/O or a wait, so no client can keep one.
type admissionQueue chan struct{}

func newAdmissionQueue() admissionQueue { return make(admissionQueue, admissionsPerRound) }

// admittedBody makes its call wait for admission once it has been read. An unread body would fill the HTTP/2
// flow-control window of its connection, and so hold up a Heartbeat.
type admittedBody struct {
	io.ReadCloser
	table *table
	// queue is nil after the admission.
	queue admissionQueue
}

func (b *admittedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if err != nil && b.queue != nil {
		b.table.recordRunQueueDelay(b.queue.waitForTurn())
		b.queue = nil
	}
	return count, err
}

func (t *table) recordRunQueueDelay(delay time.Duration) {
	for {
		longest := t.longestRunQueueDelay.Load()
		if int64(delay) <= longest || t.longestRunQueueDelay.CompareAndSwap(longest, int64(delay)) {
			return
		}
	}
}

// waitForTurn returns the duration of the call's pass through the run queue. Every Heartbeat shares that delay, unlike the wait for a slot.
func (q admissionQueue) waitForTurn() time.Duration {
	q <- struct{}{}
	startedAt := time.Now()
	runtime.Gosched()
	<-q
	return time.Since(startedAt)
}
