package agent

import (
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

// waitForTurn returns the time that the call has waited.
func (q admissionQueue) waitForTurn() time.Duration {
	startedAt := time.Now()
	q <- struct{}{}
	runtime.Gosched()
	<-q
	return time.Since(startedAt)
}
