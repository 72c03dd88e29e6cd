package agent

import (
	"runtime"
	"sync/atomic"
	"time"
)

// admissionsPerRound is the number of calls that an admissionQueue admits per round of the scheduler's run queue.
const admissionsPerRound = 16

// admissionQueue keeps a flood of calls out of the run queue, in which it would delay the event loop and every Heartbeat.
// A call takes a slot, and passes through the run queue once. The longer that is, the fewer calls proceed, and the others
// wait parked, in order. No slot is held during I/O or a wait, so no client can keep one.
type admissionQueue chan struct{}

func newAdmissionQueue() admissionQueue { return make(admissionQueue, admissionsPerRound) }

// admissionBacklog describes the calls of one connection that wait for admission. Their unread bodies can fill its
// HTTP/2 flow-control window, and so hold up a Heartbeat on the same connection.
type admissionBacklog struct {
	callCount atomic.Int64
	// admittedLateAt is the rawTime at which a call was last admitted after more than maxSessionSweepDelay.
	admittedLateAt atomic.Int64
}

// findLastDelay returns the latest time at which the backlog can have held up a request, or 0.
func (b *admissionBacklog) findLastDelay(now rawTime) rawTime {
	switch {
	case b == nil:
		return 0
	case b.callCount.Load() > 0:
		return now
	default:
		return rawTime(b.admittedLateAt.Load())
	}
}

// admitCall waits for the turn in queue of a call that belongs to backlog, and records the delays that it shows.
func (t *table) admitCall(queue admissionQueue, backlog *admissionBacklog) {
	backlog.callCount.Add(1)
	defer backlog.callCount.Add(-1)
	startedAt := time.Now()
	if queue.waitForTurn() > maxSessionSweepDelay {
		t.isOverloaded.Store(true)
	}
	if time.Since(startedAt) > maxSessionSweepDelay {
		backlog.admittedLateAt.Store(int64(t.readRawTime()))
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
